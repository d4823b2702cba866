// Package upgrade tests that what an earlier build has begun, this one can finish. It builds earlier
// commits from the repository's history, so it needs git and a clone that is not shallow.
package upgrade
