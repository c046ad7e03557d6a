package archive

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"strings"

	"lifeboat/internal/core/server/known/ledger"
	"lifeboat/internal/format/checkpoint"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

// ErrLacksKeys refuses an archive in which the kit could not open every restricted note that the site can.
var ErrLacksKeys = errors.New("that archive lacks the keys of some restricted notes; save it again")

// ReadBack holds an archive against a server's own history, and gives the positions whose bodies it has. It fails
// unless the archive is signed by a server of the site, and has every body that the history has, unchanged, and its keyring.
//
// A signed checkpoint would not do: it covers only what is safe, and once phones are retiring nothing more becomes so.
func ReadBack(r io.Reader, history *ledger.View, site trust.Key, keyring restricted.Keyring) (event.Spans, error) {
	var held event.Spans
	for _, page := range history.Pages() {
		for _, span := range page.Held {
			held = held.Extend(span)
		}
	}
	fingerprint, err := history.FingerprintOf(held)
	if err != nil {
		return nil, err
	}
	report, err := Verify(r, checkpoint.Checkpoint{Site: site, Covers: held, Fingerprint: fingerprint})
	if err != nil {
		return nil, err
	}
	if report.MissingPictures > 0 {
		report.Faults = append(report.Faults, fmt.Sprintf("it lacks %d pictures", report.MissingPictures))
	}
	if !report.Matches() {
		const mostTold = 3
		faults := strings.Join(report.Faults[:min(len(report.Faults), mostTold)], "; ")
		return nil, fmt.Errorf("that file is damaged, or lacks records that have come in since; save the archive again (%s)", faults)
	}
	if !bytes.Equal(report.keyring, keyring) {
		return nil, ErrLacksKeys
	}
	return held, nil
}
