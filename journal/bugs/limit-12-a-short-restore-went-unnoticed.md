# limit-12. A short restore under a running service went unnoticed

**Fixed.** See [open-8](open-8-tables-went-back-between-marks.md).
