# outside-1. One restored store turned told commits into aborts

This is [core-1](core-1-a-restored-store-undid-a-saved-commit.md), seen from outside, and has its fix and its tests.

The guide also said that a restored service logs what it has lost. It logged none of 2,566 lost commits, since nobody tells a store to commit a part that it does not hold. [The guide](../../docs/guides/restoring.md#restoring-a-backup) now says how to find them.
