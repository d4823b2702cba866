// Progress: a mistake in this file can only cost time.

package acceptor

// isNext reports whether a part is the first, in the order of the services' names, that has not voted
// prepared. If every transaction asks its services one at a time in that order, none can deadlock.
func (c *coordination) isNext(i int) bool {
	for j, p := range c.parts {
		if c.Prepared()&(1<<j) == 0 && p.Service < c.parts[i].Service {
			return false
		}
	}
	return true
}
