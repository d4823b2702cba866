# guard-1006. After a rotation of the CA, `pem-profile` could not update an acceptor's profile

**Fixed.** Found by the outside search of the guards.

**How it showed.** It refused the original, whose CA was gone, and the copy, which has no key. So that profile's trust list was frozen.

**Cause.** It shared a guard with `rotate`, though its copy holds no key and grants nothing.

**Fix.** It takes any profile of the cluster.

**Test.** `TestACopyWithNoKeyCanBeMadeAgainAfterARotation` (`internal/config`).

**Cost.** None.
