package live

import (
	"slices"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
)

// streams compresses the batches that go one way on one link.
type streams struct {
	posts, news post.Stream
	words       post.WordStream
}

func (s *streams) packNews(news wire.PostsNews) []byte {
	news.Heard = slices.Clone(news.Heard)
	for i, report := range news.Heard {
		news.Heard[i].Word = s.words.Shorten(report.Phone, report.Word)
	}
	return s.news.Compress(pack.Encode(news))
}

func (s *streams) unpackNews(packed []byte) (*wire.PostsNews, error) {
	news := &wire.PostsNews{}
	encoded, err := s.news.Expand(packed)
	if len(encoded) > 0 && (pack.Decode(encoded, news) != nil || !validNews(news)) {
		return nil, errMalformed
	}
	for i, report := range news.Heard {
		if news.Heard[i].Word, err = s.words.Restore(report.Phone, report.Word); err != nil {
			return nil, err
		}
	}
	return news, err
}

func validNews(n *wire.PostsNews) bool {
	return max(len(n.Done), len(n.Cut)) <= wire.MaxTopics && validDigests(n.Fetch) && len(n.Heard) <= wire.MaxHeard && len(n.Outside) <= wire.MaxOutside &&
		len(n.Visitors) <= wire.MaxVisitorLists &&
		!slices.ContainsFunc(n.Heard, func(h wire.Heard) bool { return !validHeard(h) }) && (n.Yours == nil || validHeard(*n.Yours))
}
