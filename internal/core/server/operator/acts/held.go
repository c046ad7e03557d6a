package acts

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/model/event"
)

// A thief can make any number of acts, with names of any length. A standing gives so many, in so many characters each.
const (
	mostNamed    = 5
	longestNamed = 120
)

// A HeldAct is one that a revoked server recorded, and that its revocation does not cover, or one that has lost a clash.
type HeldAct struct {
	ID  event.Position `json:"id"` // its place in the roster
	Act string         `json:"act"`
	// ShutOut names a phone that is treated as revoked meanwhile.
	ShutOut string `json:"shut_out,omitempty"`
	// Counted is set for an import whose gaps are listed meanwhile. No other held act is in force.
	Counted bool `json:"counted,omitempty"`
	// Instead is the act that is in force in its place, if it clashed with one. Neither's server had heard of the other.
	Instead string `json:"instead,omitempty"`
}

// Held is the acts that an operator has yet to make again or dismiss.
func (d *Desk) Held() []HeldAct {
	held := []HeldAct{}
	for _, act := range d.heldActs() {
		shutOut, _ := d.history.Roster.Member(act.Change.Revoke)
		if !shutOut.Held {
			shutOut = roster.Member{}
		}
		held = append(held, HeldAct{ID: act.Record, Act: d.describeVoid(act.Change), ShutOut: shutOut.Label, Counted: d.history.Roster.ImportCounts(act)})
	}
	for _, clash := range d.history.Roster.Clashes() {
		held = append(held, HeldAct{ID: clash.Lost.Record, Act: d.describeClashing(clash.Lost), Instead: d.describeClashing(clash.Kept)})
	}
	return held
}

// describeClashing says enough to tell an act from another on the same subject.
func (d *Desk) describeClashing(act roster.Act) string {
	text := d.describeVoid(act.Change)
	if ward := act.Change.Assign; ward != nil {
		text += fmt.Sprintf(" (%s)", cmp.Or(ward.Ward, "every ward"))
	}
	if asked := act.Change.Asked; asked != nil && asked.Time != 0 {
		text += " at " + time.UnixMilli(asked.Time).UTC().Format(time.RFC3339)
	}
	return text
}

// heldActs leaves out a server's word on lost entries, where this one knows of them all, and an import that lacks nothing.
func (d *Desk) heldActs() []roster.Act {
	return slices.DeleteFunc(d.history.Roster.HeldActs(), func(act roster.Act) bool {
		if record := act.Change.Import; record != nil {
			lacked := record.Expected().Minus(d.history.Ledger.Returned())
			return len(lacked)+len(d.history.FormerGaps()) == 0 && !d.history.Roster.EndedWithGaps(record.Extent)
		}
		return len(act.Change.Reached) > 0 && len(d.history.Unaccounted(act.Change.Reached)) == 0
	})
}

func (d *Desk) describeVoid(c roster.Change) string {
	plain := strings.Map(func(r rune) rune {
		if unicode.IsControl(r) {
			return ' '
		}
		return r
	}, d.Describe(c))
	return fmt.Sprintf("%.*s", longestNamed, plain)
}

// Exceptions is what a standing must say of the held acts.
func (d *Desk) Exceptions() (except []string) {
	if held := d.heldActs(); len(held) > 0 {
		except = append(except, fmt.Sprintf("%d acts of a revoked server, to be made again or dismissed (%s); see `lifeboat review acts`", len(held), d.nameSome(held)))
	}
	if lost := d.overruledActs(); len(lost) > 0 {
		except = append(except, fmt.Sprintf("%d acts that clashed with another server's, to be made again or dismissed (%s); see `lifeboat review acts`", len(lost), d.nameSome(lost)))
	}
	return except
}

func (d *Desk) overruledActs() (lost []roster.Act) {
	for _, clash := range d.history.Roster.Clashes() {
		lost = append(lost, clash.Lost)
	}
	return lost
}

func (d *Desk) nameSome(acts []roster.Act) string {
	var names []string
	for _, act := range acts[:min(len(acts), mostNamed)] {
		names = append(names, d.describeVoid(act.Change))
	}
	if more := len(acts) - len(names); more > 0 {
		names = append(names, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(names, ", ")
}

// Dismissal is the operator's word that some held acts are not wanted. A phone that one has shut out is let back in.
func (d *Desk) Dismissal(ids []event.Position) (*roster.Change, error) {
	r := d.history.Roster
	held := append(r.HeldActs(), d.overruledActs()...)
	var records []event.Span
	for _, id := range ids {
		if slices.ContainsFunc(held, func(act roster.Act) bool { return act.Record == id }) {
			records = append(records, id.Span())
		} else if !r.Dismissed(id) {
			return nil, fmt.Errorf("no act is held as %s", id)
		}
	}
	if len(records) == 0 {
		return nil, nil
	}
	return &roster.Change{Dismiss: event.SpansOf(records...)}, nil
}
