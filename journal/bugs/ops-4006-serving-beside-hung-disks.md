# ops-4006. An acceptor said that it served while a majority's disks hung

**Fixed.** Found by a search of the operator's tools.

**How it showed.** Nothing committed, yet `status` exited with 0, `/readyz` passed and `KeelwrightNoMajority` was silent.

**Cause.** A member in reach counted towards the majority however long its disk had hung.

**Fix.** After ten seconds it no longer does (`needsAHungDisk`, in `acceptor/space.go`).

**Test.** `TestNobodyServesWhileAMajoritysDisksHang` (`internal/protocol`).
