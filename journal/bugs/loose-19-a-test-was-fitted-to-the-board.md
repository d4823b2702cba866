# loose-19. A test of the boards was changed to fit the code

**Fixed.** See [open-2](open-2-old-marks-displaced-the-latest.md). Both versions were wrong, since neither a raised mark nor a new process shows that the old marks are in the store. The test now demands the cut after that is shown, and not before, with 8 and 300 marks in both states.
