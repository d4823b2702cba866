// Package verify is the root of the evidence that Keelwright keeps its promises. It is a module of
// its own, which nothing in the product imports. docs/internals/testing.md says what each part shows.
//
//   - model explores every state of small clusters.
//   - sim runs the real core on seeded time, networks and disks.
//   - fleet does so with thousands of endpoints, to count what they cost. virtual has what the two share.
//   - lab runs real processes under load and faults, and checks what they recorded.
//   - baselines is two-phase commit, for the lab to measure Keelwright against.
//   - versus measures each SQL interface beside a bare driver.
//   - audit checks the promises again from outside, and shares no code with the lab.
//   - e2e has the tests that need several modules, or processes of their own.
//   - mutants plants bugs, to show that the checks can fail.
package verify
