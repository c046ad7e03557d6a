package export

import (
	"io"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/model/event"
	"lifeboat/internal/service/cases"
)

// writeFHIR writes the standing, and then each event with its provenance. A patient or a blood unit, as it is now,
// comes before the first event that is on its chart.
func writeFHIR(w io.Writer, src Source, standing Standing) error {
	tag := coding(ownSystem+"standing", standing.State, standing.label())
	sure := member{"meta", fixed(object{{"tag", list{tag}}})}
	metas := map[doubt]member{noDoubt: sure}
	for why, code := range map[doubt]string{tooLarge: record.AlertTooLarge, unfolded: cases.AlertUnfolded} {
		mark := coding(ownSystem+"standing", code, string(why)+", so this resource's status and subject may be wrong")
		metas[why] = member{"meta", fixed(object{{"tag", list{tag, mark}}})}
	}
	encode := func(lines []byte, meta member, resources ...object) []byte {
		for _, resource := range resources {
			lines = append(appendResource(lines, resource, meta), '\n')
		}
		return lines
	}
	if _, err := w.Write(encode(nil, sure, outcome(standing))); err != nil {
		return err
	}
	entities := entityMapper{now: standing.At, written: map[event.Entity]bool{}}
	charts := newGuide(src, nil, entities.fold)
	charts.standIn = entities.standIn
	err := writeAll(w, src, func(entries []*event.Entry) (encoder, error) {
		heads, err := charts.prepare(entries)
		return func(lines []byte, e *event.Entry) []byte {
			r, chart := charts.record(e)
			r.Author = src.Author(r.ID)
			var resources []object
			r.Closely(func() {
				if image := imageOf(e); image.File != nil {
					resources = []object{picture(r, chart, image, charts.subjects[e].photo)}
				} else {
					resources = eventResources(r, chart, charts.unitsOf(r))
				}
				resources = append(resources, provenance(r, resources))
			})
			meta := metas[charts.doubtOf(e)]
			return encode(encode(lines, meta, heads[e]...), meta, resources...)
		}, err
	})
	if err == nil {
		_, err = w.Write(encode(nil, sure, endOutcome))
	}
	return err
}

// endOutcome is the last resource, by which a reader knows that none was cut off.
var endOutcome = resource("OperationOutcome", "end", object{{"issue", list{
	object{{"severity", "information"}, {"code", "informational"}, {"details", concept("This is the end of the export.")}},
}}})

func outcome(standing Standing) object {
	severity := "warning"
	code := "incomplete"
	if standing.Complete {
		severity = "information"
		code = "informational"
	}
	issue := object{{"severity", severity}, {"code", code}, {"details", concept(standing.Detail)}, {"diagnostics", "fingerprint " + standing.Fingerprint}}
	return resource("OperationOutcome", "standing", object{{"issue", list{issue}}})
}
