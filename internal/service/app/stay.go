package app

import (
	"bytes"
	"encoding/json"
	"slices"

	"github.com/tidwall/gjson"

	"lifeboat/internal/clinic"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/model/event"
)

// nameStay has a record of a patient's care name the stay that its author was shown. If the author has answered that
// this is a new arrival, it first writes that arrival, and returns it.
func (a *App) nameStay(w *event.Write) ([]event.Event, error) {
	draft := record.Draft(w.Kind, w.Body, w.Entities...)
	draft.Zone = a.zone()
	key := draft.Key(record.PatientType)
	answer := draft.Field("stay")
	saysNew := answer == stays.New && draft.Kind != record.KindRegister
	if key == "" || !draft.Movable() || answer != "" && !saysNew {
		return nil, nil
	}
	who, _ := a.site().Find(key) // reading the chart cache cannot fail
	switch {
	case answer == "":
		id, sure := stayFor(who, draft)
		arrives := draft.Kind == record.KindRegister && draft.Admits() && (!sure || id == who.Stay)
		if arrives && !a.datedBeforeADischarge(key, draft) {
			w.Body = withField(w.Body, "stay", stays.New)
		} else if sure && !arrives {
			w.Body = withField(w.Body, "stay", id.String())
		}
	case who.Discharged == "" && len(who.Stays) > 0: // since the form was opened, a colleague has admitted them or corrected the discharge
		w.Body = withField(w.Body, "stay", who.Stay.String())
	default:
		if err := w.Check(); err != nil {
			return nil, err
		}
		arrival, err := a.submitOne(a.arrivalFor(draft, w.Form))
		if err != nil {
			return nil, err
		}
		w.Body = withField(w.Body, "stay", arrival.ID.String())
		return []event.Event{arrival}, nil
	}
	return nil, nil
}

// stayFor gives the stay that a draft is in, unless the chart leaves that open. Care from paper goes in the stay of its date.
func stayFor(who clinic.Summary, draft *record.Record) (id event.ID, sure bool) {
	if len(who.Stays) == 0 || who.Discharged != "" || len(who.ToSort) > 0 {
		return id, false
	}
	at, dated := draft.Moment("at")
	i := len(who.Stays) - 1
	if who.Stays[i].Unconfirmed { // if a disputed discharge came into force, care that named its stay would pass for paperwork
		return id, false
	}
	for dated && i > 0 && at < who.Stays[i].Arrived && at <= who.Stays[i-1].Left+record.CloseCare.Milliseconds() {
		i--
	}
	overlaps := dated && i > 0 && at <= who.Stays[i-1].Left // its date is in two stays
	return who.Stays[i].ID, !overlaps
}

// datedBeforeADischarge reports whether a draft is dated before any discharge on its chart, even a disputed one.
// Such a registration may be that stay's paperwork, and its form does not ask, so it names no stay.
func (a *App) datedBeforeADischarge(key string, draft *record.Record) bool {
	at, dated := draft.Moment("at")
	if !dated {
		return false
	}
	p, _ := a.site().Patient(key) // reading the chart cache cannot fail
	return slices.ContainsFunc(record.History(p.Timeline).Of(record.KindDischarge), func(r *record.Record) bool { return at < r.At() })
}

// arrivalFor makes the registration that begins the stay which a draft is the first care of.
func (a *App) arrivalFor(draft *record.Record, form string) event.Write {
	fields := map[string]any{"admit": true, "stay": stays.New}
	if ward := a.host.Status().Self.Ward; ward != "" {
		fields["ward"] = ward
	}
	for _, name := range []string{"at", "by", "recorder"} {
		if value := draft.Get(name); value.Exists() {
			fields[name] = json.RawMessage(value.Raw)
		}
	}
	body, _ := json.Marshal(fields) // each value is valid
	if form != "" {
		form += "+"
	}
	return event.Write{Entities: []event.Entity{patient(draft.Key(record.PatientType))}, Kind: record.KindRegister, Body: body, Form: form}
}

// withField sets one field of a body, and leaves the rest of it byte for byte. A body that has no room, or is no object, is left as it is.
func withField(body []byte, name, text string) []byte {
	value, _ := json.Marshal(text) // text can always be encoded
	object := bytes.TrimSpace(body)
	var named []byte
	switch old := gjson.GetBytes(object, name); {
	case !bytes.HasPrefix(object, []byte("{")):
		return body
	case old.Exists():
		named = slices.Concat(object[:old.Index], value, object[old.Index+len(old.Raw):])
	case len(bytes.TrimSpace(object[1:len(object)-1])) == 0:
		named = slices.Concat([]byte(`{"`+name+`":`), value, []byte("}"))
	default:
		named = slices.Concat(object[:len(object)-1], []byte(`,"`+name+`":`), value, []byte("}"))
	}
	if len(named) > event.MaxBody {
		return body
	}
	return named
}
