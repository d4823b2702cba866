# lang-3111. Draining a gRPC stream crashed a caller that has its own codec

**Fixed.** The check of the fixes of joined work found it.

**Cause.** The fix of limit-6 read an abandoned stream into a protobuf message.

**Fix.** It reads into the type that the caller last used. If the caller has read nothing, such a codec's panic is recovered, and the try is the last.

**Test.** `TestAConflictIsTriedAgainThoughAStreamWasLeftUnread`.
