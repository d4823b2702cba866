// Package docs checks the repository's documents: that their links work, that the indexes are
// complete, and that the tutorial does what it says. It has only tests.
package docs
