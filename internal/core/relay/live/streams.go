package live

import (
	"slices"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/wire"
	"lifeboat/internal/model/pack"
)

// streams compresses the batches that go one way on one link.
type streams struct {
	posts post.Stream
	news  post.NewsStream
}

func (s *streams) packNews(news wire.PostsNews) []byte {
	return s.news.Compress(pack.Encode(news))
}

func (s *streams) unpackNews(packed []byte) (*wire.PostsNews, error) {
	news := &wire.PostsNews{}
	encoded, err := s.news.Expand(packed)
	if len(encoded) > 0 && (pack.Decode(encoded, news) != nil || !validNews(news)) {
		return nil, errMalformed
	}
	return news, err
}

func validNews(n *wire.PostsNews) bool {
	return max(len(n.Done), len(n.Cut)) <= wire.MaxTopics && validDigests(n.Fetch) && len(n.Heard) <= wire.MaxHeard && len(n.Outside) <= wire.MaxOutside &&
		!slices.ContainsFunc(n.Heard, func(h wire.Heard) bool { return !validHeard(h) }) && (n.Yours == nil || validHeard(*n.Yours))
}
