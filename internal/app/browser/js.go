//go:build js

// Package browser gives the phone engine a disk and a network inside a web worker: IndexedDB and WebSocket.
//
// Whatever waits here must be called from a goroutine of its own, never from a JavaScript callback,
// since the browser delivers no event until the callback has returned.
package browser

import (
	"errors"
	"syscall/js"
)

var byteArray = js.Global().Get("Uint8Array")

// on calls f at each event of that name, until the function that it returns is called. f must not block.
func on(target js.Value, name string, f func(event js.Value)) (stop func()) {
	listener := js.FuncOf(func(_ js.Value, args []js.Value) any {
		f(args[0])
		return nil
	})
	target.Call("addEventListener", name, listener)
	return func() {
		target.Call("removeEventListener", name, listener)
		listener.Release()
	}
}

// await waits for one of two events on an IndexedDB request or transaction, and returns its error after the second.
func await(target js.Value, success, failure string) error {
	done := make(chan error, 1)
	defer on(target, success, func(js.Value) { done <- nil })()
	defer on(target, failure, func(js.Value) { done <- failureOf(target) })()
	return <-done
}

func failureOf(target js.Value) error {
	if cause := target.Get("error"); cause.Truthy() {
		return errors.New(cause.Call("toString").String())
	}
	return errors.New("the browser gave no reason")
}

// catch, when deferred, turns a JavaScript exception into an error.
func catch(err *error) {
	switch thrown := recover().(type) {
	case nil:
	case js.Error:
		*err = thrown
	default:
		panic(thrown)
	}
}

func toArray(data []byte) js.Value {
	array := byteArray.New(len(data))
	js.CopyBytesToJS(array, data)
	return array
}

func toBytes(array js.Value) []byte {
	data := make([]byte, array.Length())
	js.CopyBytesToGo(data, array)
	return data
}
