package record

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"reflect"
	"slices"
	"strings"
	"sync"
	"time"
)

// suffix ends the name of every record file, and carries the format's version.
const suffix = ".v1.jsonl"

// A Log appends records to a file of its own. It is safe for concurrent use.
type Log struct {
	mu       sync.Mutex
	file     *os.File
	opened   time.Time // read only for the time that has passed, which setting the clock does not change
	trueTime time.Time // when it was opened
	exported []*Line
	err      error
}

// Create starts a log in dir. Its clock starts at now, so that it stays true on a machine whose own is wrong.
func Create(dir string, now time.Time) (*Log, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	file, err := os.CreateTemp(dir, "*"+suffix)
	if err != nil {
		return nil, err
	}
	return &Log{file: file, opened: time.Now(), trueTime: now}, nil
}

// Add stamps r with the time and writes it at once, so that it outlives a kill. Close reports a failure.
func (l *Log) Add(r Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	r.At = l.trueTime.Add(time.Since(l.opened)).UnixMilli()
	if r.View != nil && r.View.Source == Export {
		r.View = l.abridge(*r.View)
	}
	l.err = cmp.Or(l.err, json.NewEncoder(l.file).Encode(r))
}

// Calm runs spell, and records that nothing was wrong with the site meanwhile. The spell gives its machine's longest stall.
func (l *Log) Calm(what string, spell func() time.Duration) {
	began := time.Now()
	stall := spell()
	l.Add(Record{Calm: &Calm{What: what, Length: time.Since(began).Milliseconds(), Stall: stall.Milliseconds()}})
}

// abridge leaves out the lines with which the last export also began.
func (l *Log) abridge(v View) *View {
	for v.Shared < min(len(v.Lines), len(l.exported)) && reflect.DeepEqual(v.Lines[v.Shared], l.exported[v.Shared]) {
		v.Shared++
	}
	l.exported = v.Lines
	v.Lines = v.Lines[v.Shared:]
	return &v
}

// Close ends the log, and reports the first record that could not be written.
func (l *Log) Close() error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return cmp.Or(l.err, l.file.Close())
}

// Read gives the records of every log under dir, in order of time.
func Read(dir string) ([]Record, error) {
	var all []Record
	err := filepath.WalkDir(dir, func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, suffix) {
			return err
		}
		records, err := readFile(path)
		all = append(all, records...)
		return err
	})
	slices.SortStableFunc(all, func(a, b Record) int { return cmp.Compare(a.At, b.At) })
	return all, err
}

// readFile reads one log. Its last line may have been cut short by a kill.
func readFile(path string) ([]Record, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	var records []Record
	var exported []*Line
	for decoder := json.NewDecoder(file); ; {
		var r Record
		if err := decoder.Decode(&r); errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
			return records, nil
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if v := r.View; v != nil && v.Source == Export {
			exported = slices.Concat(exported[:v.Shared], v.Lines)
			v.Shared = 0
			v.Lines = exported
		}
		records = append(records, r)
	}
}
