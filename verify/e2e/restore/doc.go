// Package restore restores each kind of store from a copy that was made under load, repairs it as docs/guides/restoring.md
// says, and compares the books. It has only tests.
package restore
