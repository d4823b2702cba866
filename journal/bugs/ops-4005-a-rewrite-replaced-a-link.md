# ops-4005. Rewriting the authority or a profile replaced its symbolic link, and its owner

**Fixed.** The outside search of the operator's tools found it. A linked file that was being backed up never got the new CA's key, and a service could not read the profile that root had rotated.

**Cause.** A new file was renamed onto the path as it was given.

**Fix.** The file that the path leads to is replaced. It keeps its owner, its group and their permissions, if the command has the right to give it to them.

**Test.** `TestARewrittenFileKeepsItsLinkItsOwnerAndItsMode` (`internal/ops/provision`).
