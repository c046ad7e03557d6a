//go:build js

// Lifeboat-wasm is the phone app's engine, for a browser's worker. `go generate ./web/...` builds it.
package main

import (
	"errors"
	"sync"
	"syscall/js"

	"lifeboat/internal/service/app"
	"lifeboat/internal/service/app/browser"
)

func main() {
	// Opening takes the store over, so it waits for the first call: the page makes none until it holds the lock.
	opened := sync.OnceValues(open)
	call := func(method, argument string, done js.Value) {
		var result []byte
		a, err := opened()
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
	// The engine reads hundreds of its small records as it opens, and the app reads none of the thousands of charts.
	name := js.Global().Get("name").String() // each site has its own stores, and the page names the worker after them
	records, err := browser.OpenEncrypted(name, 4<<10, false)
	if err != nil {
		return nil, err
	}
	cfg := app.Config{
		Store: records, Erased: records.Erased, Shred: records.Shred, Dial: browser.Dial, DialHub: browser.DialHub,
		Origin: js.Global().Get("origin").String(),
		Zone:   js.Global().Get("Intl").Call("DateTimeFormat").Call("resolvedOptions").Get("timeZone").String(),
	}
	_ = app.Persist(func() error { // if that fails, the app keeps its charts in memory
		charts, err := browser.OpenEncrypted(name+"-charts-1", 0, true)
		if err == nil {
			cfg.Cache = charts
			cfg.Shred = func() error { return errors.Join(records.Shred(), charts.Shred()) }
		}
		return err
	})
	return app.Open(cfg)
}
