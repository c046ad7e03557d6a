//go:build js

package browser

import "syscall/js"

// Space is the bytes that the app's origin uses, and how many more the browser would let it. Both are zero if it does not say.
func Space() (used, free int64) {
	storage := js.Global().Get("navigator").Get("storage")
	if !storage.Truthy() || !storage.Get("estimate").Truthy() {
		return 0, 0
	}
	estimate, err := settle(storage.Call("estimate"))
	if err != nil {
		return 0, 0
	}
	bytes := func(name string) int64 {
		if value := estimate.Get(name); value.Type() == js.TypeNumber {
			return int64(value.Float())
		}
		return 0
	}
	return bytes("usage"), max(0, bytes("quota")-bytes("usage"))
}
