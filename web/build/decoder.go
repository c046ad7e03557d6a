package main

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
)

const (
	decoderModule = "github.com/makiuchi-d/gozxing"
	// decoderFolder is where the compiler is told that the decoder's copy lies, beside go.mod. It is never on the disk.
	// Its name goes into the module, so it must be the same for every build.
	decoderFolder = "./gozxing"
)

var charsetImport = regexp.MustCompile(`"golang.org/x/text/encoding/(ianaindex|japanese|korean|simplifiedchinese|traditionalchinese)"`)

// An overlay is the compiler's list of files to read in place of others.
type overlay struct {
	Replace map[string]string
	scratch string
}

func (o *overlay) put(path string, content []byte) error {
	o.Replace[path] = filepath.Join(o.scratch, fmt.Sprint(len(o.Replace)))
	return os.WriteFile(o.Replace[path], content, 0o644)
}

// leanDecoder writes an overlay in which the QR decoder imports package nocharsets in place of the character sets
// that it has no way to leave out, and gives the overlay's path.
func leanDecoder(scratch string) (string, error) {
	goMod, err := goOutput("env", "GOMOD")
	if err != nil {
		return "", err
	}
	source, err := goOutput("list", "-f", "{{.Dir}}", decoderModule)
	if err != nil {
		return "", err
	}
	requirements, err := os.ReadFile(goMod)
	if err != nil {
		return "", err
	}
	o := &overlay{Replace: map[string]string{}, scratch: scratch}
	err = errors.Join(
		o.put(goMod, fmt.Appendf(requirements, "\nreplace %s => %s\n", decoderModule, decoderFolder)),
		o.copyDecoder(os.DirFS(source), filepath.Join(filepath.Dir(goMod), decoderFolder)),
	)
	if err != nil {
		return "", err
	}
	list, err := json.Marshal(o)
	path := filepath.Join(scratch, "overlay.json")
	return path, errors.Join(err, os.WriteFile(path, list, 0o644))
}

func (o *overlay) copyDecoder(source fs.FS, to string) error {
	return fs.WalkDir(source, ".", func(name string, _ fs.DirEntry, err error) error {
		if err != nil || name != "go.mod" && filepath.Ext(name) != ".go" {
			return err
		}
		code, err := fs.ReadFile(source, name)
		if err != nil {
			return err
		}
		return o.put(filepath.Join(to, name), charsetImport.ReplaceAll(code, []byte(`$1 "lifeboat/web/build/nocharsets"`)))
	})
}
