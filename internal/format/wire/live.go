package wire

import (
	"cmp"
	"slices"

	"lifeboat/internal/format/post"
	"lifeboat/internal/format/stretch"
	"lifeboat/internal/model/event"
)

// This file has the messages of the live view. They pass in either direction between a phone and its relay, which is a hub
// or a server, and between two relays.

func (*Watch) kind() byte     { return 180 }
func (*Posts) kind() byte     { return 181 }
func (*NextPosts) kind() byte { return 182 }

func init() {
	register[Watch]()
	register[Posts]()
	register[NextPosts]()
}

// Limits on the live view's messages.
const (
	MaxTopics  = 8192 // in any list, and in one subscription
	MaxMarks   = 48   // of one topic
	MaxHeard   = 8192 // phones in any list
	MaxPosted  = 64   // ranges in a Heard
	MaxOutside = 4096
	MaxShown   = 512
)

// Watch makes, changes or renews a subscription. It is answered with Posts: at once, unless the relay is busy and nobody is waiting.
type Watch struct {
	_      struct{} `cbor:",toarray"`
	Number uint32   // it rises with each Watch; zero ends the subscription, and gets no answer
	Clock  int64    // the sender's, in milliseconds from any start
	// Start ends any earlier subscription on this link.
	Start bool
	// All subscribes to every topic and every phone, as a hub does. Add then only says what need not be sent.
	All        bool
	Serverless bool // no server relays for the sender
	Ask        bool // it wants to know who has been heard
	Hurry      bool // staff are waiting for the answer
	// Add has the topics that are the most pressing, in order, and those of which the sender has posts. AddBlank has the rest.
	Add            []Digest
	AddBlank, Drop post.Topics
	// OnScreen has the site-wide topics that staff have open. A hub that is short of air does not hold those back.
	OnScreen []post.Topic
	// Lacks is how far back, in milliseconds, a server is to send the posts of these topics. Zero is as far as it can.
	Lacks int64
	// Shown has the marks of writes that the sender's last server has shown it. A hub need not send those again.
	Shown []uint64
	// These change whom it wants to know about.
	AddPhones, DropPhones []event.PhoneID
}

// Digests gives a digest for every topic that the Watch adds.
func (w *Watch) Digests() []Digest {
	all := slices.Clip(w.Add)
	for _, topic := range w.AddBlank {
		all = append(all, Digest{Topic: topic})
	}
	return all
}

// Adds reports whether it adds any topic.
func (w *Watch) Adds() bool { return len(w.Add)+len(w.AddBlank) > 0 }

// A Digest says which posts of a topic a phone has.
type Digest struct {
	_     struct{} `cbor:",toarray"`
	Topic post.Topic
	Marks []Mark // the oldest first
}

// A Mark sums up the posts that are dated after the mark before it, and no later than Through.
type Mark struct {
	_       struct{} `cbor:",toarray"`
	Through int64    // in Unix seconds
	Count   int
	Sum     uint32 // the exclusive or of the low halves of their hashes
}

// Posts is a batch for a subscriber, or an author's own posts for its relay.
type Posts struct {
	_                  struct{} `cbor:",toarray"`
	Clock              int64    // as in Watch
	Read               uint32   // the number of the last Watch that the sender has had
	Signatures, Packed []byte   // see post.Stream; a server sends signatures only to hubs, which must pass them on
	Fresh              int      // so many of the first posts are new; the rest are a backlog
	Ack                bool     // the sender waits for a NextPosts
	Bridged            bool     // the sender is a hub that exchanges new posts with a server
	Apart              bool     // the sender is a hub, and a group of phones in use is out of touch with it
	// Current says that no post is waiting for the receiver, apart from the backlogs of topics that are not yet Done.
	Current  bool
	CaughtUp bool   // every topic of a chart's care or of a ward is done, whether or not it was named in Done
	News     []byte // a PostsNews, compressed in a stream of its own; empty in most batches
}

// PostsNews is what a batch says besides its posts.
type PostsNews struct {
	_     struct{}     `cbor:",toarray"`
	Done  []post.Topic // all that the sender had of these has now been sent
	Cut   []post.Topic // some posts of these were dropped to save memory
	Fetch []Digest     // the sender lacks posts of these, which the receiver has
	Yours *Heard       // in the answer to a Start: what the hub has of the receiver's own writes
	// Unknown says that the sender has forgotten the subscription, which must be started again.
	Unknown bool
	// Echo is the earliest that the receiver's Clock can have read as the batch was sent. The ages in Heard count back from
	// it, so a delay on the way cannot make a phone seem to have been heard later than it was.
	Echo  int64
	Heard []Heard
	// Unposted is the last of that position among all the phones that the sender has heard, of any ward, or a later
	// one that some phone saw the history reach.
	Unposted event.Position
	Outside  []Outside
	// Searched is the positions whose records the sender has been told of in Outside, or has looked through itself.
	Searched event.Spans
}

// Outside says that a server had a record which there may be nobody to post.
type Outside struct {
	_        struct{} `cbor:",toarray"`
	Topic    post.Topic
	Position event.Position // of its author's last on the topic
	ID       event.ID
}

// Compare orders them by position.
func (o Outside) Compare(other Outside) int {
	return cmp.Or(o.Position.Compare(other.Position), cmp.Compare(o.Topic, other.Topic))
}

// Heard says that the sender has had all that a phone had posted by some moment.
type Heard struct {
	_     struct{} `cbor:",toarray"`
	Phone event.PhoneID
	Age   int64 // of that moment, in seconds, rounded up
	// Unposted is the last position of the phone's writes that a server has made safe, and that it does not post.
	Unposted event.Position
	Posted   stretch.Ranges // the writes that it has dealt with; only hubs and the phone itself are told
	Row      uint64         // the Number of its post.Row at that moment
}

// NextPosts acknowledges a batch that asked for that, and so makes room for more.
type NextPosts struct {
	_ struct{} `cbor:",toarray"`
}
