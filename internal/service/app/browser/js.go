//go:build js

// Package browser gives the phone engine a disk and a network inside a web worker: IndexedDB, WebSocket and WebRTC.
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

// A signal is an event of one name on one target.
type signal struct {
	target js.Value
	name   string
}

// await waits for the first of some signals. After a failure it returns the error of that signal's target.
func await(success signal, failures ...signal) error {
	done := make(chan error, 1+len(failures))
	defer on(success.target, success.name, func(js.Value) { done <- nil })()
	for _, failure := range failures {
		defer on(failure.target, failure.name, func(js.Value) { done <- failureOf(failure.target) })()
	}
	return <-done
}

// finish waits for a transaction to end. IndexedDB promises one of the first two events, but Chromium may fire
// neither for a transaction that began just as it was closing the connection.
func finish(tx js.Value) error {
	return await(signal{tx, "complete"}, signal{tx, "abort"}, signal{tx.Get("db"), "close"})
}

// settle waits for a promise.
func settle(promise js.Value) (result js.Value, err error) {
	done := make(chan struct{})
	fulfilled := js.FuncOf(func(_ js.Value, args []js.Value) any {
		result = args[0]
		close(done)
		return nil
	})
	defer fulfilled.Release()
	rejected := js.FuncOf(func(_ js.Value, args []js.Value) any {
		err = js.Error{Value: args[0]}
		close(done)
		return nil
	})
	defer rejected.Release()
	promise.Call("then", fulfilled, rejected)
	<-done
	return result, err
}

// promised calls a method that gives a promise, and waits for that.
func promised(object js.Value, method string, args ...any) (_ js.Value, err error) {
	defer catch(&err)
	return settle(object.Call(method, args...))
}

// A failure is why a request or a transaction has failed.
type failure struct{ name, text string }

func (f failure) Error() string { return f.text }

func failureOf(target js.Value) error {
	if cause := target.Get("error"); cause.Truthy() {
		return failure{name: cause.Get("name").String(), text: cause.Call("toString").String()}
	}
	return errors.New("the browser gave no reason")
}

// isNamed reports whether an error is a DOMException of some name.
func isNamed(err error, name string) bool {
	if thrown, ok := errors.AsType[js.Error](err); ok {
		return thrown.Get("name").String() == name
	}
	failed, ok := errors.AsType[failure](err)
	return ok && failed.name == name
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
