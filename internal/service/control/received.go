package control

import (
	"fmt"
	"slices"
	"time"

	"lifeboat/internal/core/server"
)

// Received is what came of a phone's handover file.
type Received struct {
	Phone      string                `json:"phone"`
	Saved      time.Time             `json:"saved"`
	Revoked    bool                  `json:"revoked"`
	Recovered  int                   `json:"recovered"` // entries that the server lacked, and now holds
	Shares     int                   `json:"shares"`    // that the server had a use for
	Writes     server.ReceivedWrites `json:"writes"`
	Unsealed   int                   `json:"unsealed"`   // runs and shares that were left out
	Unproved   int                   `json:"unproved"`   // shares that are kept, though only decoding can show that they are sound
	Excluded   int                   `json:"excluded"`   // those that a server's revocation sends to review
	Unreadable int                   `json:"unreadable"` // what the phone could not read from its own disk
	State      server.State          `json:"state"`      // the site's, afterwards
	Missing    int                   `json:"missing"`
	// Summary is all that in sentences, for the command and the console.
	Summary []string `json:"summary"`
}

// add takes in what came of a device's next enrolment, whose name the result then has.
func (r *Received) add(next Received) {
	next.Recovered += r.Recovered
	next.Shares += r.Shares
	next.Unsealed += r.Unsealed
	next.Unproved += r.Unproved
	next.Excluded += r.Excluded
	next.Unreadable += r.Unreadable
	next.Writes.New += r.Writes.New
	next.Writes.Known += r.Writes.Known
	next.Writes.ForReview += r.Writes.ForReview
	next.Writes.Refused += r.Writes.Refused
	next.Summary = slices.Concat(r.Summary, next.Summary)
	*r = next
}

func (r *Received) say(holds bool, format string, args ...any) {
	if holds {
		r.Summary = append(r.Summary, fmt.Sprintf(format, args...))
	}
}

// conclude adds where the site now stands, and the summary.
func (r *Received) conclude(site server.Status) {
	r.State = site.State
	r.Missing = site.Missing
	w := r.Writes
	r.say(r.Phone == "", "This is a file of pieces, from a mission's close.")
	r.say(r.Phone != "", "This is the file of phone %s, saved at %s UTC.", r.Phone, r.Saved.Format("2006-01-02 15:04"))
	r.say(r.Recovered+r.Shares+w.New+w.ForReview+r.Excluded+r.Unproved == 0, "It has nothing that this server lacks.")
	r.say(r.Recovered > 0, "Missing records that it brought back: %d.", r.Recovered)
	r.say(r.Shares > 0, "Shares of older records that it added: %d.", r.Shares)
	r.say(w.New > 0, "Its own records that are new here: %d. They count once when the phone returns.", w.New)
	r.say(r.Revoked, "That phone is revoked. Its own records that are held for review: %d.", w.ForReview)
	r.say(!r.Revoked && w.ForReview > 0, "Records that are held for review: %d.", w.ForReview)
	r.say(w.Refused > 0, "Its own records that are malformed, and were left out: %d.", w.Refused)
	r.say(r.Unsealed > 0, "Parts that were left out, since their seal is wrong: %d. The phone must connect for those.", r.Unsealed)
	r.say(r.Unproved > 0, "Shares whose signatures do not check here: %d. They are kept, and used if the records that they give have a valid seal.", r.Unproved)
	r.say(r.Excluded > 0, "Parts that a revoked server sealed, whose records are held for review once they can be read: %d.", r.Excluded)
	r.say(r.Unreadable > 0, "Parts that the phone could not read from its own disk: %d.", r.Unreadable)
	r.say(r.Missing > 0, "Records that are still missing: %d.", r.Missing)
	r.say(site.WaitingForPhones > 0, "More phones that are needed, or their files: about %d.", site.WaitingForPhones)
	r.say(slices.Contains(site.Unheard, r.Phone), "The phone still counts as not heard, since it may have written more after it saved the file.")
}
