package access

import (
	"encoding/binary"
	"strings"
	"time"

	"lifeboat/internal/model/event"
)

// An Action is the kind of thing that was done.
type Action string

// The actions. Each says what an entry's Detail is, if it has one.
const (
	OpenedChart    Action = "opened_chart"
	OpenedNote     Action = "opened_note"    // by a carer whom it names; the note's id
	OverrodeNote   Action = "overrode_note"  // by anyone else; the note's id, and their reason
	PrintedChart   Action = "printed_chart"  // its summary was shown for printing
	ReadList       Action = "read_list"      // the screen, or the API's route
	Exported       Action = "exported"       // any chart could be in it; the format, or the API's route
	Acted          Action = "acted"          // an operator's act, in words
	SignedIn       Action = "signed_in"      // with a PIN, or to the console
	FailedToSignIn Action = "failed_sign_in" // the PIN was wrong
	GaveNoPIN      Action = "gave_no_pin"    // somebody began to use a phone on their own word
	Damaged        Action = "damaged"        // it stands for an entry that its device could no longer read
)

// These actions are marks, which servers leave for the log's readers, and which are nobody's access.
const (
	StoodDown     Action = "stood_down"     // a server's word that its last term's log has ended; that term, and how many entries it has
	RevokedServer Action = "revoked_server" // the server's key
)

// Routine reports whether a phone logs the action only once in a RepeatWindow.
func (a Action) Routine() bool {
	return a == OpenedChart || a == PrintedChart || a == ReadList || a == SignedIn || a == GaveNoPIN
}

// An Entry is one access.
type Entry struct {
	_      struct{} `cbor:",toarray"`
	Time   int64    // in Unix seconds, by the site's clock as the device knew it
	Actor  Actor
	Action Action
	Chart  event.Entity // zero unless it is of one chart
	Detail string
	// Serial tells apart entries of one device that are otherwise alike. One that is handed over twice has the same both times.
	Serial uint64 `cbor:"-"`
}

// An Actor is who made an access.
type Actor struct {
	_        struct{}      `cbor:",toarray"`
	Phone    event.PhoneID // zero for the API, the console and the commands
	Name     string        // a person's, or a token's
	Verified bool          // by a PIN or a token, and not only on their own word
}

// MaxDetail is the most bytes in an entry's Detail.
const MaxDetail = 1200

// Size is about how many bytes an entry takes before it is compressed.
func (e Entry) Size() int {
	return 16 + len(e.Actor.Name) + len(e.Action) + len(e.Chart.Type) + len(e.Chart.Key) + len(e.Detail)
}

// Bounded cuts an entry's text to its limits, so that no entry need be refused.
func (e Entry) Bounded() Entry {
	for _, name := range []*string{&e.Actor.Name, (*string)(&e.Action), &e.Chart.Type, &e.Chart.Key} {
		*name = cut(*name, event.MaxName)
	}
	e.Time = max(e.Time, 0)
	e.Detail = cut(e.Detail, MaxDetail)
	return e
}

// ToTheMinute rounds the entry's time down. A phone logs routine readings so, since their seconds would be a third of the log.
func (e Entry) ToTheMinute() Entry {
	e.Time -= e.Time % 60
	return e
}

// MayBeRounded reports whether the access may have been at any time in the entry's minute. Up to 0.7.0, a server
// rounded its own routine entries too, and the readings of its feed.
func (e Entry) MayBeRounded() bool {
	if e.Time%60 != 0 || e.Serial != 0 {
		return false
	}
	return e.Action.Routine() || e.Action == Exported
}

func cut(text string, bytes int) string { return strings.ToValidUTF8(text[:min(len(text), bytes)], "") }

// RepeatWindow is how long one entry stands for the same person's further readings of the same thing.
// journal/access-log.md has what other lengths cost.
const RepeatWindow = 12 * time.Hour

// mostRemembered bounds the memory of a Repeats. Forgetting only logs a reading again.
const mostRemembered = 1 << 15

// Repeats remembers recent readings. The zero value is ready.
type Repeats struct {
	last map[Entry]int64 // the time of each, by the entry without its time
}

// IsRepeat reports whether an entry need not be logged. It remembers one that must.
func (r *Repeats) IsRepeat(e Entry) bool {
	now := e.Time
	e.Time = 0
	if last, met := r.last[e]; met && now >= last && now-last < int64(RepeatWindow/time.Second) {
		return true
	}
	if r.last == nil || len(r.last) == mostRemembered {
		r.last = map[Entry]int64{}
	}
	r.last[e] = now
	return false
}

// UnsentPrefix begins the key under which a phone or a mirror stores an entry of its own, until a server has made that safe.
// The entry's number follows, in 8 big-endian bytes.
const UnsentPrefix = "plog"

// UnsentNumber reads such a key.
func UnsentNumber(key string) (number uint64, ok bool) {
	rest, ok := strings.CutPrefix(key, UnsentPrefix)
	if !ok || len(rest) != 8 {
		return 0, false
	}
	return binary.BigEndian.Uint64([]byte(rest)), true
}
