package post_test

import (
	"reflect"
	"testing"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/event"
	"lifeboat/internal/model/pack"
)

func wardsAnswers() (answers post.Answers) {
	for n := range uint32(30) {
		a := post.Answer{Phone: event.PhoneID(0x9e3779b1 * (n + 1)), Unposted: event.Position{Term: 1 << 60, Seq: 1_200_000 + n}}
		for counter := range n % 5 {
			a.Listed = append(a.Listed, event.ID{Phone: a.Phone, Boot: 1<<39 + uint64(n)<<30, Counter: 400 - counter})
		}
		answers = append(answers, a.Proved(post.Question{Key: []byte{1}}))
	}
	return append(answers, post.Answer{Listed: []event.ID{{Phone: 7, Boot: 1, Counter: 1}}})
}

func TestAWardsAnswersComeBackWholeInHalfTheBytes(t *testing.T) {
	want := wardsAnswers()
	var got post.Answers
	packed := pack.Encode(want)
	if err := pack.Decode(packed, &got); err != nil || !reflect.DeepEqual(got, want) {
		t.Fatalf("they came as %v: %v", got, err)
	}
	if plain := pack.Encode([]post.Answer(want)); 5*len(packed) > 3*len(plain) {
		t.Errorf("they take %d bytes, and %d one by one", len(packed), len(plain))
	}
}

func FuzzAnswers(f *testing.F) {
	whole, _ := wardsAnswers().MarshalBinary()
	f.Add(whole)
	f.Add(whole[:len(whole)-2])
	f.Add([]byte{1, 1, 1, 0xff, 0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, data []byte) {
		var read, again post.Answers
		if read.UnmarshalBinary(data) != nil {
			return
		}
		if err := pack.Decode(pack.Encode(read), &again); err != nil || !reflect.DeepEqual(read, again) {
			t.Fatalf("%v became %v: %v", read, again, err)
		}
	})
}
