package record

import (
	"slices"
)

// LeastReach is how many others a record is weighed against, however long its chart is.
const LeastReach = 64

// Reach is how many others each of so many records is weighed against.
func Reach(records int) int {
	const weighings = 1 << 22
	return max(LeastReach, weighings/max(records, 1))
}

// Head gives at most the first n of a list.
func Head[S ~[]T, T any](list S, n int) S { return list[:min(len(list), n)] }

// Tail gives at most the last n of a list.
func Tail[S ~[]T, T any](list S, n int) S { return list[max(len(list)-n, 0):] }

// Without is slices.DeleteFunc, from the end. It stops once it has kept some number.
func (h History) Without(gone func(*Record) bool, mostKept int) History {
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
