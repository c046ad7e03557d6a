package archive

import (
	"bufio"
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"hash"
	"io"

	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

const mostFaults = 20

var errNotAnArchive = errors.New("it is not an archive; make one with `lifeboat export --format archive`")

// A Report is how an archive stands against a checkpoint.
type Report struct {
	Entries int      // in the archive
	Later   int      // those of them that the checkpoint does not cover
	Faults  []string // the first few
	// MissingPictures counts the covered pictures whose bodies the server lacked when it wrote the archive.
	MissingPictures int

	keyring restricted.Keyring
}

// Matches reports whether the archive is as it was written, and has exactly what the checkpoint covers.
func (r Report) Matches() bool { return len(r.Faults) == 0 }

// A checker is shown an archive's lines in order.
type checker struct {
	Report
	checkpoint checkpoint.Checkpoint

	last    *event.Entry
	charts  charts
	covered event.SiteFingerprint
	found   []event.Span // of the covered positions

	listed map[event.Entity]chartLine
	signed hash.Hash
	ending *ending
}

// Verify holds an archive against an authentic checkpoint. An error means that it could not be read.
func Verify(r io.Reader, c checkpoint.Checkpoint) (Report, error) {
	lines := bufio.NewScanner(r)
	lines.Buffer(make([]byte, 256<<10), MaxLine)
	k := &checker{checkpoint: c, charts: charts{}, listed: map[event.Entity]chartLine{}, signed: sha256.New()}
	var first header
	if !lines.Scan() || json.Unmarshal(lines.Bytes(), &first) != nil || first.Archive != version {
		return Report{}, errors.Join(errNotAnArchive, lines.Err())
	}
	k.sign(lines.Bytes())
	k.keyring = first.NoteKeys
	for number := 2; lines.Scan(); number++ {
		if err := k.take(lines.Bytes()); err != nil {
			k.fault("line %d cannot be read: %v", number, err)
		}
	}
	if err := lines.Err(); err != nil {
		return Report{}, fmt.Errorf("reading the archive: %w", err)
	}
	k.checkCharts()
	k.checkFingerprint()
	return k.Report, nil
}

func (k *checker) fault(format string, args ...any) {
	if len(k.Faults) < mostFaults {
		k.Faults = append(k.Faults, fmt.Sprintf(format, args...))
	}
}

func (k *checker) sign(line []byte) {
	k.signed.Write(line)
	k.signed.Write([]byte{'\n'})
}

func (k *checker) take(line []byte) error {
	switch {
	case len(line) == 0:
		return nil
	case k.ending != nil:
		return errors.New("it comes after the archive's end")
	case bytes.HasPrefix(line, []byte(`{"chart":`)):
		k.sign(line)
		var chart chartLine
		err := json.Unmarshal(line, &chart)
		k.listed[chart.Chart] = chart
		return err
	case bytes.HasPrefix(line, []byte(`{"server":`)):
		k.ending = &ending{}
		return json.Unmarshal(line, k.ending)
	}
	e, err := parseEntry(line)
	if err == nil {
		k.add(e)
	}
	return err
}

func (k *checker) add(e *event.Entry) {
	if k.last != nil && !k.last.Position.Before(e.Position) {
		k.fault("%s of %s is out of order with %s of %s", k.last.Position, event.NameEntities(k.last.Entities), e.Position, event.NameEntities(e.Entities))
	}
	k.last = e
	k.Entries++
	k.charts.add(e)
	if !k.checkpoint.Covers.Has(e.Position) {
		k.Later++
		return
	}
	if e.Bare() {
		k.MissingPictures++
	} else if e.Body == nil {
		k.fault("%s lacks the body of %s", event.NameEntities(e.Entities), e.Position)
	}
	k.covered.Add(e)
	if n := len(k.found) - 1; n >= 0 && k.found[n].Term == e.Position.Term && k.found[n].To+1 == e.Position.Seq {
		k.found[n].To++
	} else {
		k.found = append(k.found, e.Position.Span())
	}
}

// checkCharts names each chart whose entries are not those that the archive was written with.
func (k *checker) checkCharts() {
	if k.ending == nil {
		k.fault("the archive has been cut short")
		return
	}
	if !k.endingIsGenuine() {
		k.fault("the archive's list of charts is not signed by a server of the checkpoint's site")
	}
	for entity := range k.listed {
		if k.charts[entity] == nil {
			k.charts[entity] = &chartSum{}
		}
	}
	for _, entity := range k.charts.entities() {
		got := k.charts[entity]
		want := k.listed[entity]
		switch {
		case got.count != want.Count:
			k.fault("%s has %d entries, and should have %d", event.NameEntities([]event.Entity{entity}), got.count, want.Count)
		case got.Sum() != want.Fingerprint:
			k.fault("%s has an entry that has been changed or moved", event.NameEntities([]event.Entity{entity}))
		case got.bare != want.Bare:
			k.fault("%s lacks %d pictures, and was written lacking %d", event.NameEntities([]event.Entity{entity}), got.bare, want.Bare)
		}
	}
}

func (k *checker) endingIsGenuine() bool {
	key, errKey := hex.DecodeString(k.ending.Server)
	certificate, errCertificate := hex.DecodeString(k.ending.Certificate)
	signature, errSignature := hex.DecodeString(k.ending.Signature)
	cert := trust.CertOf(key, certificate)
	if errors.Join(errKey, errCertificate, errSignature) != nil || len(key) != len(cert.Key) || len(signature) != len(cert.Signature) {
		return false
	}
	return cert.From(k.checkpoint.Site) && cert.Key.Signed(trust.ForArchive, k.signed.Sum(nil), trust.Signature(signature))
}

func (k *checker) checkFingerprint() {
	missing := k.checkpoint.Covers.Minus(event.SpansOf(k.found...))
	for _, span := range missing {
		k.fault("entries %s to %d are missing", span.First(), span.To)
	}
	if len(missing) == 0 && k.covered.Sum() != k.checkpoint.Fingerprint {
		k.fault("the covered entries do not give the checkpoint's fingerprint")
	}
}
