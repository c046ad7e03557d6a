package main

import (
	"bufio"
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"hash/maphash"
	"io"
	"net/http"
	"os"
	"os/exec"
	"sync"

	"github.com/klauspost/compress/zstd"
)

// A pile is the least that a server could do: it appends each new line to a file, and syncs. It verifies nothing,
// orders nothing and indexes nothing.
type pile struct {
	race *race
	seed maphash.Seed
	file *os.File

	mu   sync.Mutex
	seen map[uint64]bool // the hashes of lines, and of whole pages
}

var unpacker, _ = zstd.NewReader(nil) // it has no options to be wrong

func raceToPile(ctx context.Context, s *site, o options, part func(context.Context, *http.Client, *phone) error) (result, error) {
	file, err := os.CreateTemp("", "baseline-")
	if err != nil {
		return result{}, err
	}
	defer os.Remove(file.Name())
	defer file.Close()
	p := &pile{race: newRace(s, o.speedup), seed: maphash.MakeSeed(), file: file, seen: map[uint64]bool{}}
	return p.race.run(ctx, p, part)
}

func (p *pile) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	take := p.takePages
	if r.URL.Path == "/xz" {
		take = p.takeXZ
	}
	if err := take(r.Body); err != nil {
		http.Error(w, err.Error(), http.StatusInternalServerError)
	}
}

func (p *pile) takePages(body io.Reader) error {
	var packed bytes.Buffer
	for {
		var length uint32
		if err := binary.Read(body, binary.BigEndian, &length); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		packed.Reset()
		if _, err := io.CopyN(&packed, body, int64(length)); err != nil {
			return err
		}
		if !p.isNew(packed.Bytes()) {
			continue
		}
		text, err := unpacker.DecodeAll(packed.Bytes(), nil)
		if err := errors.Join(err, p.keep(bytes.NewReader(text))); err != nil {
			return err
		}
	}
}

func (p *pile) takeXZ(body io.Reader) error {
	xz := exec.Command("xz", "--decompress")
	xz.Stdin = body
	text, err := xz.StdoutPipe()
	if err != nil {
		return err
	}
	if err := xz.Start(); err != nil {
		return err
	}
	return errors.Join(p.keep(text), xz.Wait())
}

// keep makes the new lines durable.
func (p *pile) keep(text io.Reader) error {
	lines := bufio.NewScanner(text)
	added := 0
	var fresh []byte
	for more := true; more; {
		more = lines.Scan()
		if more && p.isNew(lines.Bytes()) {
			fresh = append(append(fresh, lines.Bytes()...), '\n')
			added++
		}
		if len(fresh) >= 4<<20 || !more && added > 0 {
			if _, err := p.file.Write(fresh); err != nil {
				return err
			}
			if err := p.file.Sync(); err != nil {
				return err
			}
			p.race.recovered(added)
			fresh = fresh[:0]
			added = 0
		}
	}
	return lines.Err()
}

func (p *pile) isNew(data []byte) bool {
	sum := maphash.Bytes(p.seed, data)
	p.mu.Lock()
	defer p.mu.Unlock()
	known := p.seen[sum]
	p.seen[sum] = true
	return !known
}
