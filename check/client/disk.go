package client

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"lifeboat/check/record"
)

// Lifeboat is the path of the binary under test.
type Lifeboat string

// Command prepares one of its commands.
func (l Lifeboat) Command(args ...string) *exec.Cmd { return exec.Command(string(l), args...) }

// Run runs a command to its end, and gives its standard output. An error carries its standard error.
func (l Lifeboat) Run(args ...string) (string, error) {
	var stderr bytes.Buffer
	cmd := l.Command(args...)
	cmd.Stderr = &stderr
	out, err := cmd.Output()
	if err != nil {
		err = fmt.Errorf("lifeboat %s: %w: %s", args[0], err, bytes.TrimSpace(stderr.Bytes()))
	}
	return strings.TrimSpace(string(out)), err
}

// withKit adds the kit to a command that reads a stopped server's folder. Releases up to 0.6.0 need none, and take none.
func (l Lifeboat) withKit(kit string, args ...string) []string {
	if help, _ := l.Run(args[0], "--help"); kit == "" || !strings.Contains(help, "--kit") {
		return args
	}
	return append(args, "--kit", kit)
}

// Verify records whether the folder of a process that has crashed is sound. A server's needs the kit's file.
func (l Lifeboat) Verify(log *record.Log, dir, kit string) {
	probe := record.Probe{Promise: 1, Claim: "a crash leaves a folder that verifies"}
	if out, err := l.Run(l.withKit(kit, "verify", "--data", dir)...); err != nil {
		probe.Failure = fmt.Sprintf("%s: %s %v", dir, out, err)
	}
	log.Add(record.Record{Probe: &probe})
}

// ReadServerDisk records what is in the folder of the stopped server that served at url.
func (l Lifeboat) ReadServerDisk(log *record.Log, dir, kit, url string) error {
	return l.readDisk(log, record.View{Source: record.ServerDisk, Of: url}, l.withKit(kit, "export", "--partial", "--data", dir)...)
}

// ReadPhoneDisk records what is in a stopped phone's folder. A round is all the phones, stopped together.
func (l Lifeboat) ReadPhoneDisk(log *record.Log, dir, name, round string) error {
	return l.readDisk(log, record.View{Source: record.PhoneDisk, Of: name, Round: round}, "phone", "export", "--partial", dir)
}

// ReadAllButTwo records what a round's folders give together, once without each two of them.
func (l Lifeboat) ReadAllButTwo(log *record.Log, dirs []string, round string) error {
	for second := range dirs {
		failures := make([]error, second)
		var exports sync.WaitGroup
		for first := range second {
			others := slices.Concat(dirs[:first], dirs[first+1:second], dirs[second+1:])
			view := record.View{Source: record.AllButTwo, Of: filepath.Base(dirs[first]) + " and " + filepath.Base(dirs[second]), Round: round}
			exports.Go(func() {
				failures[first] = l.readDisk(log, view, append([]string{"phone", "export", "--partial"}, others...)...)
			})
		}
		exports.Wait()
		if err := errors.Join(failures...); err != nil {
			return err
		}
	}
	return nil
}

func (l Lifeboat) readDisk(log *record.Log, view record.View, args ...string) (err error) {
	view.Lines, err = l.Export(args...)
	if err == nil {
		log.Add(record.Record{Who: view.Of, View: &view})
	}
	return err
}

// Export runs a command that prints events.
func (l Lifeboat) Export(args ...string) ([]*record.Line, error) {
	out, err := l.Run(args...)
	if err != nil {
		return nil, err
	}
	return parseExport([]byte(out))
}

func parseExport(data []byte) ([]*record.Line, error) {
	var lines []*record.Line
	for text := range bytes.Lines(data) {
		var event struct {
			Write
			record.Line
		}
		if err := json.Unmarshal(text, &event); err != nil {
			return nil, fmt.Errorf("line %d of an export: %w", len(lines)+1, err)
		}
		line := event.Line
		line.Digest = event.digest()
		lines = append(lines, &line)
	}
	return lines, nil
}
