package serverhost

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

// A Rehearsal is the result of one.
type Rehearsal struct {
	// Matches is set if the phones alone brought back every saved entry, just as the server has it.
	Matches bool      `json:"matches"`
	Phones  int       `json:"phones"` // that took part
	Seconds float64   `json:"seconds"`
	Time    time.Time `json:"time"`   // when it began
	Sample  bool      `json:"sample"` // it covered only a few pages

	Entries          int              `json:"entries"`       // that it covered
	NotYetSaved      int              `json:"not_yet_saved"` // that it left out
	Missing          int              `json:"missing"`       // that did not come back
	Differing        []event.Position `json:"differing"`     // the pages that came back different, by their first positions
	WaitingForPhones int              `json:"waiting_for_phones"`
	Lost             []Loss           `json:"lost"`
	// Summary is all that in sentences, for the command and the console.
	Summary []string `json:"summary"`

	audited map[string]Loss
}

// A Loss is what one phone had undertaken to keep, and turned out not to have.
type Loss struct {
	Phone   string `json:"phone"`
	Entries int    `json:"entries"`
	Shares  int    `json:"shares"`
}

func (r *Rehearsal) noteAudit(phone string, audit wire.Audit) {
	if r.audited == nil {
		r.audited = map[string]Loss{}
	}
	before := r.audited[phone]
	r.audited[phone] = Loss{Phone: phone, Entries: before.Entries + audit.Entries, Shares: before.Shares + audit.Shares}
}

func (r *Rehearsal) say(holds bool, format string, args ...any) {
	if holds {
		r.Summary = append(r.Summary, fmt.Sprintf(format, args...))
	}
}

// conclude gives the verdict. A site with nothing saved has proved nothing, and does not pass.
func (r *Rehearsal) conclude(took time.Duration) {
	r.Seconds = took.Round(10 * time.Millisecond).Seconds()
	r.Phones = len(r.audited)
	r.Matches = r.Entries > 0 && r.Missing == 0 && len(r.Differing) == 0
	for _, loss := range r.audited {
		if loss.Entries+loss.Shares > 0 {
			r.Lost = append(r.Lost, loss)
		}
	}
	slices.SortFunc(r.Lost, func(a, b Loss) int { return cmp.Compare(a.Phone, b.Phone) })

	r.say(r.Matches, "It matches: the phones alone brought back all %d records. Phones: %d. Seconds: %.0f.", r.Entries, r.Phones, r.Seconds)
	r.say(r.Entries == 0, "No record is saved yet, so there is nothing to rehearse.")
	r.say(r.Missing > 0, "It does not match: %d of %d records did not come back. Phones that took part: %d.", r.Missing, r.Entries, r.Phones)
	r.say(r.Missing > 0 && r.WaitingForPhones > 0, "Open the app on about %d more, and rehearse again.", r.WaitingForPhones)
	r.say(r.Missing > 0 && r.WaitingForPhones == 0, "Open the app on more phones, and rehearse again.")
	r.say(len(r.Differing) > 0, "It does not match: pages that came back different from this server's: %d. Run `lifeboat verify` on it.", len(r.Differing))
	r.say(r.NotYetSaved > 0, "Records that are not saved on phones yet, and were left out: %d.", r.NotYetSaved)
	for _, loss := range r.Lost {
		r.say(true, "Phone %s had lost what it undertook to keep (records: %d, shares: %d). The server makes those copies again; if it happens twice, replace the phone.",
			loss.Phone, loss.Entries, loss.Shares)
	}
}
