package clinic

import "slices"

// Much of a fold weighs records against each other. No chart may cost the square of its length, so each record is
// weighed against a bounded number of others. On a chart of ordinary length that is all of them.

// leastReach is how many others a record is weighed against, however long its chart is.
const leastReach = 64

// reach is how many others each of so many records is weighed against.
func reach(records int) int {
	const weighings = 1 << 22
	return max(leastReach, weighings/max(records, 1))
}

// head gives at most the first n of a list.
func head[S ~[]T, T any](list S, n int) S { return list[:min(len(list), n)] }

// tail gives at most the last n of a list.
func tail[S ~[]T, T any](list S, n int) S { return list[max(len(list)-n, 0):] }

// without is slices.DeleteFunc, from the end. It stops once it has kept some number.
func (h history) without(gone func(*Record) bool, mostKept int) history {
	from := len(h)
	for kept := 0; from > 0 && kept < mostKept; from-- {
		if gone(h[from-1]) {
			h[from-1] = nil
		} else {
			kept++
		}
	}
	return h[:from+len(slices.DeleteFunc(h[from:], func(r *Record) bool { return r == nil }))]
}
