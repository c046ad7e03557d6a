package referral

import (
	"strings"

	"lifeboat/internal/clinic/record"
	"lifeboat/internal/clinic/tasks"
	"lifeboat/internal/clinic/words"
)

// answeredSuffix ends the origin of the line that closes a request, after that of its result. So it is withdrawn with the result.
const answeredSuffix = "/answered"

// addAnswers closes each request that has a result here, in the way that every release closes a task.
// The result itself names its request by an id that means nothing at another site.
func (g *gatherer) addAnswers(records record.History) {
	for _, r := range records.Of(record.KindLabs, record.KindXRay) {
		request := g.own[tasks.ClosedBy(r)]
		if request == nil || r.Origin() != "" || request.Kind != record.KindTask || tasks.KindOf(request) != tasks.KindOf(r) {
			continue
		}
		line := g.line(r)
		line.Origin, line.Kind, line.Ends = g.id.original(r)+answeredSuffix, record.KindTask, g.id.original(request)+"/"+tasks.KindOf(r)
		line.Body = bodyOf(fields{
			"task": tasks.KindOf(r), "done": request.ID, tasks.FieldAnswered: true, "text": withTests(texts(request, "tests"), request.Field("text")),
		})
		g.History = append(g.History, line)
	}
}

// isAnswer reports whether a line closes a request because that has a result, which is the line's original.
func (l Line) isAnswer() bool {
	return l.Kind == record.KindTask && strings.HasSuffix(l.Origin, answeredSuffix)
}

// tookOff reports whether staff here have struck a result, be it their own or a copy.
func (x index) tookOff(original string) bool {
	return x.struck(fact{original: original, kind: record.KindLabs}) || x.struck(fact{original: original, kind: record.KindXRay})
}

// withTests gives a request's text as it travels. That begins with its tests, since 0.8.0 keeps only the text.
func withTests(tests []string, text string) string {
	return words.Joined(", ", words.Joined(", ", tests...), text)
}

// withoutTests gives the text of a request that has travelled, as it was written.
func withoutTests(request *record.Record) string {
	rest, found := strings.CutPrefix(request.Field("text"), withTests(texts(request, "tests"), ""))
	if !found {
		return rest
	}
	return strings.TrimPrefix(rest, ", ")
}
