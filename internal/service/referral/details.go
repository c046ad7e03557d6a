package referral

import (
	"fmt"
	"slices"

	"lifeboat/internal/clinic/identity"
	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/stays"
	"lifeboat/internal/clinic/words"
)

func detailsOf(id identity.Identity) fields {
	return fields{
		"name": id.Name, "alias": id.Alias, "sex": id.Sex, "age": id.Age, "born": id.Born, "blood_group": id.BloodGroup, "complaint": id.Complaint,
	}
}

// detailsSuffix tells the origin of a file's changes of details from that of its arrival.
const detailsSuffix = "/details"

// arrival is the file's registration, under an origin that names the file.
func (w *writer) arrival() Line {
	line := w.contents.Arrival
	line.Origin = fmt.Sprintf("%s@%d", line.Origin, w.Cover.Made)
	return line
}

// begin names the file on the chart, if no arrival or change of details has. It does so by a registration that changes nothing.
func (w *writer) begin() {
	line := w.arrival()
	arrived := w.used[copyName{line.Origin, line.Kind}]
	if line.Origin += detailsSuffix; w.writes == 0 && !arrived && !w.used[copyName{line.Origin, line.Kind}] {
		body := w.marks(line)
		body[fieldPerson] = w.Cover.Person
		w.write(record.KindRegister, body)
	}
}

// arrive begins a stay, unless the patient is in care, and records their details.
func (w *writer) arrive(ward string) {
	line := w.arrival()
	registered := len(w.here.records.Of(record.KindRegister)) > 0
	inCare := w.chart.InCare() && w.chart.Discharged == ""
	if !w.dead && !w.here.origins[copyName{line.Origin, line.Kind}] && (!inCare || !registered) {
		body := w.asOwn(line)
		if registered { // an arrival with other details would be taken for another person's
			body = w.marks(line)
			body["complaint"] = line.draft().Field("complaint")
		}
		body["admit"], body[fieldPerson] = true, w.Cover.Person
		if len(w.here.records) == 0 {
			body[record.FieldFirst] = true
		}
		if !inCare {
			body["stay"], body["ward"] = stays.New, ward
		}
		if id := w.write(record.KindRegister, body); !inCare {
			w.stay, w.newStay = id, true
		}
	}
	if line.Origin += detailsSuffix; registered && !w.here.origins[copyName{line.Origin, line.Kind}] {
		w.changeDetails(line)
	}
}

// changeDetails records the details that the sender has changed. Those that it only repeats replace nothing here.
func (w *writer) changeDetails(line Line) {
	var sent identity.Identity
	sent.Update(line.draft())
	theirs, before, ours := detailsOf(sent), detailsOf(w.detailsKnownToSender()), detailsOf(w.chart.Identity)
	body, replaced, changed := w.marks(line), fields{}, false
	var cleared []string
	for _, name := range currentFields(record.KindRegister) {
		// An age or a birth that the sender has put back in place of the other is a change, though it was sent before.
		other := map[string]string{"age": "born", "born": "age"}[name]
		putBack := other != "" && theirs[other] == "" && before[other] != "" && ours[name] == "" && theirs[name] != ""
		if theirs[name] == before[name] && !putBack || name == "complaint" && (w.newStay || theirs[name] == "") {
			continue
		}
		body[name], changed = theirs[name], true
		if theirs[name] == "" {
			cleared = append(cleared, name)
			body["clear"] = cleared
		}
		if ours[name] != theirs[name] && !words.IsUnknown(fmt.Sprint(ours[name])) {
			replaced[name] = ours[name]
			body[record.FieldReplaced] = replaced
		}
	}
	if changed {
		body[fieldPerson] = w.Cover.Person
		w.write(record.KindRegister, body)
	}
}

// detailsKnownToSender folds the registrations here that the sender has sent or seen.
func (w *writer) detailsKnownToSender() (known identity.Identity) {
	for _, r := range w.here.records {
		if r.Kind != record.KindRegister {
			continue
		}
		name := w.site.abroad(r.Identity())
		seen := slices.Contains(w.contents.Arrival.Saw, name) && (!r.Struck || !w.withdrawn[name])
		if seen || siteID(record.SiteOf(name)) == w.contents.sender() {
			known.Update(r)
		}
	}
	return known
}
