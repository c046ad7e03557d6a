// Build compiles the phone app's WebAssembly into app/built, where package web embeds it.
// It is run by `go generate ./web/...`, and needs nothing but Go.
//
// With LIFEBOAT_QUICK_APP=1 it compresses in a second, and not in a minute. That is for trying a change: the app is a third
// larger, so its size is not checked. See journal/a-quicker-ci.md.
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
	folder     = "app/built"
	moduleFile = "lifeboat.wasm.br"
	hashFile   = "lifeboat.wasm.sha256" // written last, so that it vouches for the other files
	best       = brotli.BestCompression // it takes about a minute, and is an eighth smaller than quality 9
	quick      = 4
	limit      = 3_900_000 // every phone fetches it over the Wi-Fi, at each release
)

// notInlined is packages that mostly decide things, and spend little of a phone's time. They are smaller without inlining.
// Folding, coding and signing are not among them.
var notInlined = []string{
	"lifeboat/cmd/...", "lifeboat/internal/core/...", "lifeboat/internal/host/...", "lifeboat/internal/service/...", "lifeboat/internal/storage/...",
	"lifeboat/internal/format/wire", "lifeboat/internal/format/roster", "lifeboat/internal/format/runstore", "lifeboat/internal/format/census",
	"lifeboat/internal/format/checkpoint", "lifeboat/internal/format/directory", "lifeboat/internal/format/stretch", "lifeboat/internal/format/post",
	"lifeboat/internal/format/access", "lifeboat/internal/format/held", "lifeboat/internal/format/restricted", "lifeboat/internal/format/wording",
	"lifeboat/internal/model/unlock", "lifeboat/internal/clinic/finding", "lifeboat/internal/clinic/abridge", "lifeboat/internal/clinic/topics",
	"lifeboat/internal/clinic/labs", "lifeboat/internal/clinic/ordersets", "lifeboat/internal/format/siteforms",
	"io/...", "bufio", "log/...", "net/...", "os", "syscall", "fmt", "flag", "time", "context", "math/big", "reflect", "encoding/json", "embed",
	"image/...", "compress/flate", "runtime/debug", "golang.org/x/text/...", "golang.org/x/xerrors/...", "github.com/fxamacker/...",
	"github.com/klauspost/cpuid/...", "github.com/tidwall/pretty", decoderModule + "/qrcode/...", decoderModule + "/multi/...",
}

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
	quality, most := best, limit
	if os.Getenv("LIFEBOAT_QUICK_APP") == "1" {
		quality, most = quick, len(module)
	}
	sum := sha256.Sum256(module)
	if isBuilt(sum, most) {
		log.Print("phone app: unchanged")
		return nil
	}
	var packed bytes.Buffer
	w := brotli.NewWriterOptions(&packed, brotli.WriterOptions{Quality: quality, LGWin: 24})
	_, err = w.Write(module)
	if err := errors.Join(err, w.Close()); err != nil {
		return fmt.Errorf("compressing: %w", err)
	}
	if packed.Len() > most {
		return fmt.Errorf("it is %d bytes compressed, and the limit is %d: look for a new import", packed.Len(), most)
	}
	loader, err := goLoader()
	if err != nil {
		return err
	}
	log.Printf("phone app: %.2f MB of WebAssembly, %.2f MB compressed", float64(len(module))/1e6, float64(packed.Len())/1e6)
	err = errors.Join(
		os.RemoveAll(folder),
		os.MkdirAll(folder, 0o755),
		os.WriteFile(filepath.Join(folder, "wasm_exec.js"), loader, 0o644),
		os.WriteFile(filepath.Join(folder, moduleFile), packed.Bytes(), 0o644),
	)
	if err != nil {
		return err
	}
	return os.WriteFile(filepath.Join(folder, hashFile), sum[:], 0o644)
}

// isBuilt reports whether the folder has this module already, in no more than so many bytes.
func isBuilt(sum [sha256.Size]byte, most int) bool {
	last, _ := os.ReadFile(filepath.Join(folder, hashFile))
	packed, err := os.Stat(filepath.Join(folder, moduleFile))
	return bytes.Equal(last, sum[:]) && err == nil && packed.Size() <= int64(most)
}

// compile leaves out paths and version stamps, so that phones are sent an update only if the code has changed.
func compile() ([]byte, error) {
	scratch, err := os.MkdirTemp("", "lifeboat-wasm")
	if err != nil {
		return nil, err
	}
	defer os.RemoveAll(scratch)
	lean, err := leanDecoder(scratch)
	if err != nil {
		return nil, fmt.Errorf("trimming the QR decoder: %w", err)
	}
	module := filepath.Join(scratch, "lifeboat.wasm")
	arguments := []string{"build", "-overlay", lean, "-trimpath", "-buildvcs=false", "-ldflags=-s -w", "-o", module}
	for _, packages := range notInlined {
		arguments = append(arguments, "-gcflags="+packages+"=-l")
	}
	cmd := exec.Command("go", append(arguments, "lifeboat/cmd/lifeboat-wasm")...)
	cmd.Env = append(os.Environ(), "GOOS=js", "GOARCH=wasm")
	cmd.Stderr = os.Stderr
	if err := cmd.Run(); err != nil {
		return nil, err
	}
	return os.ReadFile(module)
}

// goLoader is the script that starts a module made by this version of Go.
func goLoader() ([]byte, error) {
	root, err := goOutput("env", "GOROOT")
	if err != nil {
		return nil, err
	}
	return os.ReadFile(filepath.Join(root, "lib", "wasm", "wasm_exec.js"))
}

// goOutput runs a go command that prints one line.
func goOutput(arguments ...string) (string, error) {
	cmd := exec.Command("go", arguments...)
	cmd.Stderr = os.Stderr
	line, err := cmd.Output()
	return strings.TrimSpace(string(line)), err
}
