// Package identity decides which store may speak for a service. A mistake in it can give a wrong answer.
package identity
