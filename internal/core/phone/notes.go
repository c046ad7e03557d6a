package phone

import (
	"lifeboat/internal/format/access"
	"lifeboat/internal/format/restricted"
	"lifeboat/internal/model/clock"
	"lifeboat/internal/model/event"
)

// OpenNote gives the body of a restricted note, and logs that on each of its charts. Only a carer whom it names, and who
// is signed in, needs no reason. The host should sync the store before it shows the note.
func (p *Phone) OpenNote(now clock.Now, e *event.Event, reason string) ([]byte, error) {
	note, err := restricted.Open(e, p.roster.NoteKeys())
	if err != nil {
		return nil, err
	}
	action, detail := access.OpenedNote, e.ID.String()
	if user := p.User(); !user.SignedIn || !note.Means(user.Name, p.roster.Namesakes()) {
		if err := restricted.CheckReason(reason); err != nil {
			return nil, err
		}
		action, detail = access.OverrodeNote, restricted.Override(e.ID, reason)
	}
	for _, chart := range e.Entities {
		p.LogAccess(now, action, chart, detail)
	}
	return note.Body, nil
}
