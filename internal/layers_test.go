// Package internal_test holds the source to the layers in docs/internals/code-map.md.
package internal_test

import (
	"fmt"
	"go/ast"
	"go/parser"
	"go/token"
	"io/fs"
	"os"
	"path"
	"slices"
	"strconv"
	"strings"
	"testing"
	"testing/fstest"
)

// A layer's packages may import each other, and those of the layers that it stands on.
// A package that is not listed is in the layer of the nearest folder above it that is.
type layer struct {
	name, packages, standsOn string
	pure                     bool // it has no socket, file, clock or goroutine of its own
}

var layers = []layer{
	{"model", "model storage/store clinic/words", "", true},
	{"clock", "model/clock", "", false},
	{"format", "format", "model", true},
	{"core", "core", "model clock format", true},
	{"clinic", "clinic", "model format", true},
	{"storage", "storage storage/store/diskstore storage/store/memstore storage/store/cryptstore", "model", false},
	{"host", "host", "model clock format core storage", false},
	{"service", "service web docs", "model clock format core clinic storage host", false},
	{"harness", "harness core/server/known/history/historytest format/run/runtest storage/store/storetest bench", "model clock format core clinic storage host service", false},
	{"command", "cmd", "model clock format core clinic storage host service harness", false},
	{"outside check", "check", "", false},
}

// impure is the packages, with all below them, and the names through which pure code could reach the world.
var impure = strings.Fields(`os net syscall log context runtime io/fs io/ioutil path/filepath crypto/tls golang.org/x/sync
	time.Now time.Since time.Until time.Sleep time.After time.AfterFunc time.Tick time.NewTimer time.NewTicker
	clock.System sync.WaitGroup sync.Cond`)

func TestImportsRunOneWayAndDecidingCodeIsPure(t *testing.T) {
	for _, fault := range faultsIn(t, os.DirFS("..")) {
		t.Error(fault)
	}
}

func TestPlantedFaultsAreFound(t *testing.T) {
	for _, c := range []struct{ file, source, want string }{
		{"internal/core/server/known/ledger/x.go", `import "lifeboat/internal/clinic"`, "core may not import clinic"},
		{"internal/core/server/x.go", `import "lifeboat/internal/storage/store/diskstore"`, "core may not import storage"},
		{"check/judge/x.go", `import "lifeboat/internal/model/event"`, "outside check may not import model"},
		{"internal/core/phone/x.go", `import "net/http"`, "uses net/http"},
		{"internal/core/server/rebuild/planner/x.go", `var _ = time.Now()`, "uses time.Now"},
		{"internal/format/run/x.go", `func f() { go f() }`, "uses a goroutine"},
		{"internal/novel/x.go", ``, "is in no layer"},
	} {
		faults := faultsIn(t, fstest.MapFS{".git": {}, c.file: {Data: []byte("package x\n" + c.source)}})
		if len(faults) != 1 || !strings.Contains(faults[0], c.want) {
			t.Errorf("%s with %q: got %q, want %q", c.file, c.source, faults, c.want)
		}
	}
}

// faultsIn reads every source file, whatever its build tags, apart from tests.
func faultsIn(t *testing.T, tree fs.FS) (faults []string) {
	err := fs.WalkDir(tree, ".", func(name string, entry fs.DirEntry, err error) error {
		// In a git worktree .git is a file, and to skip a file is to skip all that is beside it.
		if err == nil && entry.IsDir() && (entry.Name() == "node_modules" || name == ".git") {
			return fs.SkipDir
		}
		if err != nil || path.Ext(name) != ".go" || strings.HasSuffix(name, "_test.go") {
			return err
		}
		source, err := fs.ReadFile(tree, name)
		if err != nil {
			return err
		}
		file, err := parser.ParseFile(token.NewFileSet(), name, source, parser.SkipObjectResolution)
		for _, fault := range faultsOf(layerOf(path.Dir(name)), file) {
			faults = append(faults, name+": "+fault)
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return faults
}

func layerOf(folder string) layer {
	for folder = strings.TrimPrefix(folder, "internal/"); folder != "."; folder = path.Dir(folder) {
		for _, l := range layers {
			if slices.Contains(strings.Fields(l.packages), folder) {
				return l
			}
		}
	}
	return layer{}
}

func faultsOf(own layer, file *ast.File) (faults []string) {
	if own.name == "" {
		return []string{"its package is in no layer: add it here and to docs/internals/code-map.md"}
	}
	for used := range ast.Preorder(file) {
		name := nameOf(used)
		if folder, ours := strings.CutPrefix(name, "lifeboat/"); ours {
			if to := layerOf(folder).name; to != own.name && !slices.Contains(strings.Fields(own.standsOn), to) {
				faults = append(faults, fmt.Sprintf("%s may not import %s (%s)", own.name, to, folder))
			}
		} else if own.pure && isImpure(name) {
			faults = append(faults, "pure code uses "+name)
		}
	}
	return faults
}

const goroutine = "a goroutine or a channel"

// nameOf is what a node uses: an import's path, a qualified name, or a goroutine.
func nameOf(node ast.Node) string {
	switch n := node.(type) {
	case *ast.ImportSpec:
		name, _ := strconv.Unquote(n.Path.Value)
		return name
	case *ast.SelectorExpr:
		return fmt.Sprintf("%v.%v", n.X, n.Sel)
	case *ast.GoStmt, *ast.ChanType, *ast.SelectStmt:
		return goroutine
	}
	return ""
}

func isImpure(name string) bool {
	const onlyParses = "net/url"
	return name == goroutine || name != onlyParses && slices.ContainsFunc(impure, func(bad string) bool {
		return name == bad || strings.HasPrefix(name, bad+"/")
	})
}
