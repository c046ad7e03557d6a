package directory

import (
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

// A SealedPage is a page as one seal has it.
type SealedPage struct {
	Page event.Span
	Seal uint64 // see run.Seal.ID
}

// Fingerprints says what each of some sealed pages hashes to once it is decoded. With them a rebuilt server can compare
// its history with a checkpoint before it has decoded the old pages. A map is never changed once it has been handed on.
type Fingerprints map[SealedPage]event.Hash

// A listedPage is one page's line in a volume.
type listedPage struct {
	_           struct{} `cbor:",toarray"`
	Number      int      // among the volume's pages, from 0
	Seal        uint64
	Fingerprint event.Hash
}

// packFingerprints gives what follows a volume's charts. It leaves out each page for which sealed reports false.
func packFingerprints(span event.Span, sealed func(page event.Span) (uint64, event.Hash, bool)) []byte {
	var pages []listedPage
	for number, page := range (event.Spans{span}).Pages() {
		if seal, fingerprint, ok := sealed(page); ok {
			pages = append(pages, listedPage{Number: number, Seal: seal, Fingerprint: fingerprint})
		}
	}
	return pack.Encode(pages)
}

// openFingerprints takes no data for no pages, since volumes of 0.8.0 and earlier end with their charts.
func openFingerprints(span event.Span, data []byte) (Fingerprints, error) {
	if len(data) == 0 {
		return Fingerprints{}, nil
	}
	var listed []listedPage
	if err := pack.Decode(data, &listed); err != nil {
		return nil, err
	}
	pages, fingerprints := event.Spans{span}.Pages(), Fingerprints{}
	for _, line := range listed {
		if line.Number < 0 || line.Number >= len(pages) {
			return nil, errMalformed
		}
		fingerprints[SealedPage{Page: pages[line.Number], Seal: line.Seal}] = line.Fingerprint
	}
	return fingerprints, nil
}
