package live

import (
	"testing"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/trust"
)

func TestOnlyAnAnswerThatIsProvedForTheQuestionCounts(t *testing.T) {
	b, ask := newBench(t), &wire.Confirm{Nonce: 7, Phones: []event.PhoneID{writer.Phone}, Topics: []post.Topic{chartTopic("0")}}
	b.Confirm(ask)
	awaited := func(answer post.Answer) bool {
		if err := b.Receive(writer, &wire.Confirmed{Nonce: ask.Nonce, Answers: []post.Answer{answer}}); err != nil {
			t.Fatal(err)
		}
		return len(b.Confirm(ask).Awaited) > 0
	}
	question := func(author trust.Secret, nonce uint64, topics ...post.Topic) post.Question {
		key, _ := author.Agree(memberKey.Key(), trust.ForAnswer)
		return post.Question{Nonce: nonce, Topics: topics, Key: key}
	}
	asked := question(memberKey, ask.Nonce, ask.Topics...)
	answer := post.Answer{Phone: writer.Phone, Listed: []event.ID{{Phone: 1, Boot: 1, Counter: 1}}}
	emptied := answer.Proved(asked)
	emptied.Listed = nil
	for name, wrong := range map[string]post.Answer{
		"old":               answer.Proved(question(memberKey, 6, ask.Topics...)),
		"for another chart": answer.Proved(question(memberKey, ask.Nonce, chartTopic("1"))),
		"forged":            answer.Proved(question(otherKey, ask.Nonce, ask.Topics...)),
		"emptied":           emptied,
		"unproved":          answer,
	} {
		if !awaited(wrong) {
			t.Fatalf("an answer that is %s is taken", name)
		}
	}
	if awaited(answer.Proved(asked)) {
		t.Error("a true one is not")
	}
}
