package post_test

import (
	"fmt"
	"slices"
	"testing"

	"lifeboat/internal/format/post"
	"lifeboat/internal/model/pack"
)

func wardsTopics(charts int) (set post.Topics) {
	for n := range charts {
		for facet := range 2 + uint8(n%2) {
			set = append(set, post.NewTopic(post.Chart, fmt.Sprint("chart ", n)).Facet(facet))
		}
	}
	return append(set, post.NewTopic(post.Wide, "ward"), 0, 1<<32-1)
}

func sameSet(a, b post.Topics) bool {
	return slices.Equal(slices.Compact(slices.Sorted(slices.Values(a))), slices.Compact(slices.Sorted(slices.Values(b))))
}

func TestAWardsTopicsTakeAboutThreeBytesAChart(t *testing.T) {
	const charts = 860
	var got post.Topics
	packed := pack.Encode(wardsTopics(charts))
	if err := pack.Decode(packed, &got); err != nil || !sameSet(got, wardsTopics(charts)) || len(packed) > charts*31/10 {
		t.Errorf("%d topics came in %d bytes: %v", len(got), len(packed), err)
	}
}

func FuzzTopics(f *testing.F) {
	whole, _ := wardsTopics(4).MarshalBinary()
	f.Add(whole)
	f.Add(whole[:len(whole)-1])
	f.Add([]byte{1, 2, 0xff, 0xff, 0xff, 0x7f, 1})
	f.Fuzz(func(t *testing.T, data []byte) {
		var read, again post.Topics
		if read.UnmarshalBinary(data) != nil {
			return
		}
		if err := pack.Decode(pack.Encode(read), &again); err != nil || !sameSet(read, again) {
			t.Fatalf("%v became %v: %v", read, again, err)
		}
	})
}
