package live

import (
	"testing"
	"time"

	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
)

func TestAHubOnAFullChannelAnswersWithNoPostsForAWhile(t *testing.T) {
	for name, c := range map[string]struct {
		after       time.Duration
		calls, want bool
	}{
		"at first":               {after: time.Second},
		"to a form for a dose":   {after: time.Second, calls: true, want: true},
		"once that has not done": {after: drainFor, want: true},
	} {
		b := newBench(t)
		b.situation.Congested = true
		for n := range 10 { // more than may trickle through
			if err := b.deliver(writer, wire.PostsNews{}, signed(memberKey, n, 0)); err != nil {
				t.Fatal(err)
			}
			b.pass(100 * time.Millisecond)
		}
		b.pass(c.after)
		var answers []*wire.Posts
		b.cfg.Send = func(to Link, m wire.Message) {
			if batch, ok := m.(*wire.Posts); ok && to == reader.Link {
				answers = append(answers, batch)
			}
		}
		asks := []wire.Message{&wire.Watch{Number: 2, Ask: true, Serverless: true}}
		if c.calls {
			asks = append(asks, &wire.Call{Number: 1, Phones: []event.PhoneID{writer.Phone}})
		}
		for _, ask := range asks {
			if err := b.Receive(reader, ask); err != nil {
				t.Fatal(err)
			}
		}
		if b.pass(time.Millisecond); len(answers) != 1 {
			t.Errorf("%s, it sent %d answers", name, len(answers))
		} else if answers[0].Fresh > 0 != c.want {
			t.Errorf("%s, its answer has %d posts", name, answers[0].Fresh)
		}
	}
}
