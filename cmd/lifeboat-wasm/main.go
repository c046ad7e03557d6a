//go:build js

// Lifeboat-wasm is the phone app's engine, for a browser's worker. `go generate ./web/...` builds it.
package main

import (
	"errors"
	"syscall/js"

	"lifeboat/internal/app"
	"lifeboat/internal/app/browser"
)

func main() {
	a, failure := open()
	call := func(method, argument string, done js.Value) {
		result, err := []byte(nil), failure
		if err == nil {
			result, err = a.Call(method, []byte(argument))
		}
		if err != nil {
			done.Invoke("", err.Error())
			return
		}
		done.Invoke(string(result), "")
	}
	js.Global().Call("lifeboatReady", js.FuncOf(func(_ js.Value, args []js.Value) any {
		go call(args[0].String(), args[1].String(), args[2])
		return nil
	}))
	select {}
}

func open() (*app.App, error) {
	records, err := browser.OpenStore("lifeboat")
	charts, chartsErr := browser.OpenStore("lifeboat-charts-1")
	if err := errors.Join(err, chartsErr); err != nil {
		return nil, err
	}
	return app.Open(app.Config{Store: records, Cache: charts, Dial: browser.Dial, Origin: js.Global().Get("origin").String()})
}
