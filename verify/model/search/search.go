// Package search visits every state of a small model.
package search

// A Result says how many states there are, or gives a shortest way to one that breaks a promise.
type Result struct {
	States    int
	Violation string
	Trace     []string
}

// BreadthFirst begins at one state. For each, steps offers changes to a copy, which happen if they report true.
// The search ends at the first state for which violation returns some text.
func BreadthFirst[S comparable](first S, steps func(*S, func(label string, change func(*S) bool)), violation func(*S) string) (r Result) {
	type edge struct {
		from  int
		label string
	}
	queue, edges, seen := []S{first}, []edge{{}}, map[S]bool{first: true}
	var next S
	for at := 0; at < len(queue); at++ {
		s := queue[at]
		if r.States, r.Violation = len(queue), violation(&s); r.Violation != "" {
			for i := at; i > 0; i = edges[i].from {
				r.Trace = append([]string{edges[i].label}, r.Trace...)
			}
			return r
		}
		steps(&s, func(label string, change func(*S) bool) {
			if next = s; change(&next) && !seen[next] {
				seen[next], queue, edges = true, append(queue, next), append(edges, edge{at, label})
			}
		})
	}
	return r
}
