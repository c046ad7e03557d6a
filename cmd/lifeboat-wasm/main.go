//go:build js

// Lifeboat-wasm is the phone app's engine, for a browser's worker. `go generate ./web/...` builds it.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"sync"
	"syscall/js"
	"time"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/transport"
	"lifeboat/internal/service/app"
	"lifeboat/internal/service/app/browser"
)

func main() {
	// Opening takes the store over, so it waits for the first call: the page makes none until it holds the lock.
	opened := sync.OnceValues(open)
	call := func(method string, argument, done js.Value) {
		var result []byte
		a, err := opened()
		if err == nil {
			result, err = a.Call(method, bytesOf(argument))
		} else if errors.Is(err, browser.ErrNoKey) && method == "status" {
			result, err = json.Marshal(app.Status{Erased: true})
		}
		if err != nil {
			done.Invoke("", err.Error())
			return
		}
		done.Invoke(inFormOf(argument, result), "")
	}
	js.Global().Call("lifeboatReady", js.FuncOf(func(_ js.Value, args []js.Value) any {
		go call(args[0].String(), args[1], args[2])
		return nil
	}))
	select {}
}

// bytesOf takes a string, or the Uint8Array of a call that carries a file.
func bytesOf(argument js.Value) []byte {
	if argument.Type() == js.TypeString {
		return []byte(argument.String())
	}
	copied := make([]byte, argument.Length())
	js.CopyBytesToGo(copied, argument)
	return copied
}

// inFormOf gives a result as its call's argument came.
func inFormOf(argument js.Value, result []byte) any {
	if argument.Type() == js.TypeString {
		return string(result)
	}
	copied := js.Global().Get("Uint8Array").New(len(result))
	js.CopyBytesToJS(copied, result)
	return copied
}

func open() (*app.App, error) {
	// The engine reads hundreds of its small records as it opens, and the app reads none of the thousands of charts.
	name := js.Global().Get("name").String() // each site has its own stores, and the page names the worker after them
	records, err := browser.OpenEncrypted(name, 4<<10, false)
	if err != nil {
		return nil, err
	}
	go keepKey(records)
	cfg := app.Config{
		Store: records, Erased: records.Erased, Shred: records.Shred, Dial: dialFor(records), DialHub: browser.DialHub,
		Allowance: func() int64 { return phone.BudgetFor(browser.Space()) },
		Reserve:   records.Reserve,
		Origin:    js.Global().Get("origin").String(),
		Zone:      js.Global().Get("Intl").Call("DateTimeFormat").Call("resolvedOptions").Get("timeZone").String(),
	}
	_ = app.Persist(func() error { // if that fails, the app keeps its charts in memory
		charts, err := browser.OpenEncrypted(name+"-charts-1", 0, true)
		if err == nil {
			go keepKey(charts)
			cfg.Cache = charts
			cfg.Shred = func() error { return errors.Join(records.Shred(), charts.Shred()) }
		}
		return err
	})
	return app.Open(cfg)
}

// keepKey writes a store's key again, from memory, if the browser's files lose it while the app is open.
func keepKey(st *browser.Encrypted) {
	for range time.Tick(30 * time.Second) {
		_ = st.MendKey() // it is tried again
	}
}

// dialFor does not dial once another tab has taken the store over, since a server would take the two for two phones.
// The page stops such an engine, but it cannot while a dialog blocks it.
func dialFor(records *browser.Encrypted) transport.Dialer {
	return func(ctx context.Context, url string) (transport.Link, error) {
		if records.TakenOver() {
			return nil, browser.ErrTakenOver
		}
		return browser.Dial(ctx, url)
	}
}
