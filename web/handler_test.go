package web

import (
	"context"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"
)

const moduleSize = 2_000_000

func builtApp() fstest.MapFS {
	return fstest.MapFS{
		"app/index.html":             {Data: []byte("<!doctype html>")},
		"app/main.js":                {Data: []byte("start();")},
		"app/types.d.ts":             {Data: []byte("export {};")},
		"app/worker/sw.js":           {Data: []byte("cache(release);")},
		"app/built/lifeboat.wasm.br": {Data: make([]byte, moduleSize)},
	}
}

func never(context.Context) bool { return false }

func get(a *App, path string, update bool) *httptest.ResponseRecorder {
	w, r := httptest.NewRecorder(), httptest.NewRequest(http.MethodGet, path, nil)
	if update {
		r.Header.Set(updateHeader, "1")
	}
	a.ServeHTTP(w, r)
	return w
}

func TestFiles(t *testing.T) {
	a := newApp(builtApp(), never)
	for _, c := range []struct {
		path   string
		status int
		has    string
	}{
		{"/", http.StatusOK, "doctype"},
		{"/app/main.js?v=" + a.release.Version, http.StatusOK, "start"},
		{"/app/main.js?v=other", http.StatusConflict, "another version"},
		{"/sw.js", http.StatusOK, `"paths":["/app/built/lifeboat.wasm","/","/app/main.js"]`},
		{"/app/types.d.ts", http.StatusNotFound, ""},
	} {
		if w := get(a, c.path, false); w.Code != c.status || !strings.Contains(w.Body.String(), c.has) {
			t.Errorf("%s: got %d %q, want %d with %q", c.path, w.Code, w.Body, c.status, c.has)
		}
	}
}

func TestAnyChangeIsANewServiceWorker(t *testing.T) {
	changed := builtApp()
	changed["app/main.js"].Data = []byte("begin();")
	if get(newApp(builtApp(), never), "/sw.js", false).Body.String() == get(newApp(changed, never), "/sw.js", false).Body.String() {
		t.Error("phones would never learn of the change")
	}
}

// A replacement built without the app must not take away the one that phones have.
func TestWithoutTheModule(t *testing.T) {
	folder := builtApp()
	delete(folder, "app/built/lifeboat.wasm.br")
	for _, path := range []string{"/", "/sw.js"} {
		w := get(newApp(folder, never), path, false)
		if w.Code != http.StatusNotImplemented || !strings.Contains(w.Body.String(), "go generate") {
			t.Errorf("%s: got %d %q", path, w.Code, w.Body)
		}
	}
}

func TestOnlyUpdatesWaitForARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rebuilding := true
		a := newApp(builtApp(), func(context.Context) bool { return rebuilding })
		if w := get(a, modulePath, true); w.Code != http.StatusServiceUnavailable {
			t.Errorf("an update during a rebuild got %d", w.Code)
		}
		if w := get(a, modulePath, false); w.Body.Len() != moduleSize {
			t.Errorf("a first install during a rebuild got %d bytes", w.Body.Len())
		}
		rebuilding = false
		if w := get(a, modulePath, true); w.Body.Len() != moduleSize {
			t.Errorf("an update after the rebuild got %d bytes", w.Body.Len())
		}
	})
}

func TestUpdatesArePacedOneAtATime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		a, start, first := newApp(builtApp(), never), time.Now(), make(chan int)
		go func() { first <- get(a, modulePath, true).Body.Len() }()
		synctest.Wait()
		if w := get(a, modulePath, true); w.Code != http.StatusServiceUnavailable {
			t.Errorf("a second phone got %d", w.Code)
		}
		if n := <-first; n != moduleSize || time.Since(start).Round(time.Second) != moduleSize/updatePace*time.Second {
			t.Errorf("sent %d bytes in %v", n, time.Since(start))
		}
	})
}
