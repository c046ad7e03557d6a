package web

import (
	"compress/gzip"
	"context"
	"crypto/rand"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/fstest"
	"testing/synctest"
	"time"

	"lifeboat/internal/model/trust"
	"lifeboat/internal/service/app/about"
)

const moduleSize = 2_000_000

func builtApp() fstest.MapFS {
	return fstest.MapFS{
		"app/index.html":                 {Data: []byte("<!doctype html>")},
		"app/main.js":                    {Data: []byte("start();")},
		"app/types.d.ts":                 {Data: []byte("export {};")},
		"app/worker/sw.js":               {Data: []byte("cache(release);")},
		"app/built/lifeboat.wasm.br":     {Data: make([]byte, moduleSize)},
		"app/built/lifeboat.wasm.sha256": {Data: make([]byte, 32)},
	}
}

func never(context.Context) bool { return false }

func config(rebuilding func(context.Context) bool) Config {
	root, _ := trust.NewSecret(rand.Reader)
	server, _ := trust.NewServer(root, "PRACTICE: Ridge", 0, rand.Reader)
	return Config{Server: func() trust.Server { return server }, Version: "1.2.3", Rebuilding: rebuilding}
}

func get(a *App, path string, update bool) *httptest.ResponseRecorder {
	if update {
		path += "?" + updateFlag
	}
	w := httptest.NewRecorder()
	r := httptest.NewRequest(http.MethodGet, path, nil)
	a.ServeHTTP(w, r)
	return w
}

func TestFiles(t *testing.T) {
	a := newApp(builtApp(), config(never))
	for _, c := range []struct {
		path   string
		status int
		has    string
	}{
		{"/", http.StatusOK, "doctype"},
		{"/app/main.js?v=" + a.release.Version, http.StatusOK, "start"},
		{"/app/main.js?v=other", http.StatusConflict, "another version"},
		{"/sw.js", http.StatusOK, `"files":[{"path":"/app/built/lifeboat.wasm",`},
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
	if get(newApp(builtApp(), config(never)), "/sw.js", false).Body.String() == get(newApp(changed, config(never)), "/sw.js", false).Body.String() {
		t.Error("phones would never learn of the change")
	}
}

// A replacement built without the app must not take away the one that phones have.
func TestWithoutTheModule(t *testing.T) {
	folder := builtApp()
	delete(folder, "app/built/lifeboat.wasm.br")
	delete(folder, moduleHashFile)
	for _, path := range []string{"/", "/sw.js"} {
		w := get(newApp(folder, config(never)), path, false)
		if w.Code != http.StatusNotImplemented || !strings.Contains(w.Body.String(), "go generate") {
			t.Errorf("%s: got %d %q", path, w.Code, w.Body)
		}
	}
}

func TestOnlyUpdatesWaitForARebuild(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		rebuilding := true
		a := newApp(builtApp(), config(func(context.Context) bool { return rebuilding }))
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
		a, start, first := newApp(builtApp(), config(never)), time.Now(), make(chan int)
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

func TestTheServerSignsItsSiteAndItsFiles(t *testing.T) {
	cfg := config(never)
	statement, _, err := about.Open(get(newApp(builtApp(), cfg), about.Path, false).Body.Bytes(), cfg.Server().Site)
	if err != nil || statement.Site != "PRACTICE: Ridge" || !statement.Practice || statement.Release.Name != "1.2.3" {
		t.Fatalf("got %+v, %v", statement, err)
	}
	var paths []string
	for _, f := range statement.Release.Files {
		paths = append(paths, f.Path)
	}
	want := []string{modulePath, "/", "/app/main.js"}
	for _, name := range []string{"ar", "en", "es", "fr", "index", "uk"} {
		want = append(want, "/common/languages/"+name+".json")
	}
	if want = append(want, "/app/shipped-forms.json"); !slices.Equal(paths, want) {
		t.Errorf("it lists %q", paths)
	}
}

// A browser gives a download five minutes. Shared evenly, the pace would give none of these phones the app in that time.
func TestACrowdOfFirstInstallsTakesTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const phones = 160
		a := newApp(builtApp(), config(never))
		start := time.Now()
		var crowd sync.WaitGroup
		for range phones {
			crowd.Go(func() {
				for ; ; time.Sleep(time.Second) {
					asked := time.Now()
					w := get(a, modulePath, false)
					if took := time.Since(asked); took > time.Minute {
						t.Errorf("one request took %v", took)
					}
					if w.Body.Len() == moduleSize {
						return
					}
				}
			})
		}
		crowd.Wait()
		if took, floor := time.Since(start), phones*moduleSize/installPace*time.Second; took > floor+10*time.Second {
			t.Errorf("the crowd took %v, and the pace allows %v", took, floor)
		}
	})
}

func TestScriptsCrossTheAirCompressed(t *testing.T) {
	folder := builtApp()
	script := strings.Repeat("start();", 1000)
	folder["app/main.js"].Data = []byte(script)
	w := httptest.NewRecorder()
	r := httptest.NewRequest(http.MethodGet, "/app/main.js", nil)
	r.Header.Set("Accept-Encoding", "gzip")
	newApp(folder, config(never)).ServeHTTP(w, r)
	if w.Body.Len() > len(script)/10 {
		t.Errorf("%d bytes were sent for a script of %d", w.Body.Len(), len(script))
	}
	unzipped, err := gzip.NewReader(w.Body)
	if err != nil {
		t.Fatal(err)
	}
	if got, err := io.ReadAll(unzipped); err != nil || string(got) != script {
		t.Errorf("the script came out as %d other bytes: %v", len(got), err)
	}
}
