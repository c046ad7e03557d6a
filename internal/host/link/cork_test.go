package link

import (
	"net"
	"slices"
	"testing"
)

type recorder struct {
	net.Conn
	writes []int
}

func (r *recorder) Write(p []byte) (int, error) {
	r.writes = append(r.writes, len(p))
	return len(p), nil
}

func TestCorkedWritesLeaveTogetherAndNoneIsHeldPastTheLimit(t *testing.T) {
	under := &recorder{}
	c := &corkable{Conn: under}
	c.cork()
	for _, n := range []int{10, 20, corkLimit, 5, 6} {
		if _, err := c.Write(make([]byte, n)); err != nil {
			t.Fatal(err)
		}
	}
	if err := c.uncork(); err != nil {
		t.Fatal(err)
	}
	if _, err := c.Write(make([]byte, 7)); err != nil || !slices.Equal(under.writes, []int{corkLimit + 30, 11, 7}) {
		t.Errorf("the socket saw writes of %v, and %v", under.writes, err)
	}
}
