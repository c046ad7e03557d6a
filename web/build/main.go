// Build compiles the phone app's WebAssembly into app/built, where package web embeds it.
// It is run by `go generate ./web/...`, and needs nothing but Go.
package main

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"log"
	"os"
	"os/exec"
	"path/filepath"
	"strings"

	"github.com/andybalholm/brotli"
)

const (
	folder  = "app/built"
	quality = 9
	limit   = 2_900_000 // the whole app must stay under 3 MB on the air
)

func main() {
	log.SetFlags(0)
	if err := build(); err != nil {
		log.Fatal("building the phone app: ", err)
	}
}

func build() error {
	module, err := compile()
	if err != nil {
		return err
	}
	var packed bytes.Buffer
	w := brotli.NewWriterOptions(&packed, brotli.WriterOptions{Quality: quality, LGWin: 24})
	_, err = w.Write(module)
	if err := errors.Join(err, w.Close()); err != nil {
		return fmt.Errorf("compressing: %w", err)
	}
	if packed.Len() > limit {
		return fmt.Errorf("it is %d bytes compressed, and the limit is %d: look for a new import", packed.Len(), limit)
	}
	loader, err := goLoader()
	if err != nil {
		return err
	}
	log.Printf("phone app: %.2f MB of WebAssembly, %.2f MB compressed", float64(len(module))/1e6, float64(packed.Len())/1e6)
	sum := sha256.Sum256(module)
	return errors.Join(
		os.MkdirAll(folder, 0o755),
		os.WriteFile(filepath.Join(folder, "wasm_exec.js"), loader, 0o644),
		os.WriteFile(filepath.Join(folder, "lifeboat.wasm.br"), packed.Bytes(), 0o644),
		os.WriteFile(filepath.Join(folder, "lifeboat.wasm.sha256"), sum[:], 0o644),
	)
}

// compile leaves out paths and version stamps, so that phones are sent an update only if the code has changed.
func compile() ([]byte, error) {
	scratch, err := os.MkdirTemp("", "lifeboat-wasm")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	module := filepath.Join(scratch, "lifeboat.wasm")
	cmd := exec.Command("go", "build", "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", module, "lifeboat/cmd/lifeboat-wasm")
	cmd.Env, cmd.Stderr = append(os.Environ(), "GOOS=js", "GOARCH=wasm"), os.Stderr
	if err := cmd.Run(); err != nil {
		return nil, err
	}
	return os.ReadFile(module)
}

// goLoader is the script that starts a module made by this version of Go.
func goLoader() ([]byte, error) {
	root, err := exec.Command("go", "env", "GOROOT").Output()
	if err != nil {
		return nil, err
	}
	return os.ReadFile(filepath.Join(strings.TrimSpace(string(root)), "lib", "wasm", "wasm_exec.js"))
}
