package clients

import (
	"slices"

	"lifeboat/internal/model/event"
)

// One phone's folder can be on several devices, each with a line of the roster. Any of them can keep the enrolment's
// copies, and the original's line may have no device left, so the one that counts is chosen by who is here.

// counts reports whether the client is the device of its enrolment whose copies may count.
func (h *Client) counts() bool { return (h.Member.Line == h.Member.Phone) != h.swapped }

func (h *Client) setCounts(counts bool) { h.swapped = counts != (h.Member.Line == h.Member.Phone) }

func (h *Client) here() bool { return h.Session != nil && h.Session.Fenced && Expected(h.Member) }

// Device is the client that counts for an enrolment, or nil.
func (t *Table) Device(enrolment event.PhoneID) *Client {
	if i := slices.IndexFunc(t.twins, func(h *Client) bool { return h.Member.Phone == enrolment && h.counts() }); i >= 0 {
		return t.twins[i]
	}
	return t.byLine[enrolment]
}

// noteTwins follows the first contact of a line. If its enrolment has another, both are from then on to be chosen from.
func (t *Table) noteTwins(h *Client) {
	original := t.byLine[h.Member.Phone]
	if h == original && t.Device(h.Member.Phone) != h {
		h.setCounts(false)
	}
	if h == original && !slices.ContainsFunc(t.twins, func(other *Client) bool { return other.Member.Phone == h.Member.Phone }) {
		return
	}
	for _, twin := range []*Client{original, h} {
		if twin != nil && !slices.Contains(t.twins, twin) {
			t.twins = append(t.twins, twin)
		}
	}
}

// ChooseDevices has a device that is here count in place of one of its enrolment that is not, and returns those that do.
func (t *Table) ChooseDevices() (chosen []*Client) {
	for _, h := range t.twins {
		enrolment, _ := t.roster.Member(h.Member.Phone)
		current := t.Device(h.Member.Phone)
		switch {
		case enrolment.Retiring:
			h.setCounts(h.Member.Line == h.Member.Phone)
		case h.here() && (current == nil || !current.here()):
			if current != nil {
				current.setCounts(false)
			}
			h.setCounts(true)
			chosen = append(chosen, h)
		}
	}
	return chosen
}
