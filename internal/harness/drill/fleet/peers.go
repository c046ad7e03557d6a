package fleet

import (
	"context"
	"errors"
	"net"
	"strconv"
	"sync"

	"lifeboat/internal/harness/drill/fleet/plan"
	"lifeboat/internal/harness/drill/handset"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/host/link"
	"lifeboat/internal/storage/folder"
)

// peers joins a phone to the site's others, over real sockets. It learns their addresses from the server.
func (c *crew) peers(phone int) handset.Peers {
	d := newDoor()
	c.doors[phone] = d
	peers := handset.Peers{Dial: link.Dialer{Connect: d.dial, Once: true}.Dial}
	if c.site.Phones.Native.Has(phone) {
		peers.Listen = func() (net.Listener, error) { return c.listenAs(phone, d) }
		peers.Powered = c.site.Phones.Powered.Has(phone)
	}
	return peers
}

// listenAs opens the port that a phone had before its last power cut, or any other if that one is taken.
func (c *crew) listenAs(phone int, d *door) (net.Listener, error) {
	public, err := net.ResolveTCPAddr("tcp", net.JoinHostPort(c.Hosts[c.Machine], "0"))
	if err != nil {
		return nil, err
	}
	dir := c.path(strconv.Itoa(phone))
	listener, err := net.Listen("tcp", net.JoinHostPort(c.Listen, strconv.Itoa(folder.PhonePort(dir))))
	if err != nil {
		listener, err = net.Listen("tcp", net.JoinHostPort(c.Listen, "0"))
	}
	if err != nil {
		return nil, err
	}
	public.Port = listener.Addr().(*net.TCPAddr).Port
	folder.NotePhonePort(dir, public.Port)
	return doorListener{listener, d, public}, nil
}

// cutsOff reports whether a step takes a phone off the network.
func (c *crew) cutsOff(cue plan.Cue, phone int) bool {
	if cue.Do == scenario.ChannelDown {
		return c.site.Channels[c.site.ChannelOf(phone)].Name == cue.Channel
	}
	return (cue.Do == scenario.PhoneOffline || cue.Do == scenario.PhoneBlackholed) && cue.Phones.Has(phone)
}

var errCutOff = errors.New("this phone is cut off")

// A door is what all of a phone's links to other phones pass through, so that a step can cut them.
type door struct {
	mu   sync.Mutex
	open context.Context // ends when the phone is cut off
	shut context.CancelFunc
}

func newDoor() *door {
	d := &door{}
	d.open, d.shut = context.WithCancel(context.Background())
	return d
}

func (d *door) setCut(cut bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if cut {
		d.shut()
	} else if d.open.Err() != nil {
		d.open, d.shut = context.WithCancel(context.Background())
	}
}

// admit has a connection closed at the next cut. During a cut it closes it now, and returns false.
func (d *door) admit(conn net.Conn) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	context.AfterFunc(d.open, func() { conn.Close() })
	return d.open.Err() == nil
}

func (d *door) dial(ctx context.Context, network, address string) (net.Conn, error) {
	conn, err := new(net.Dialer).DialContext(ctx, network, address)
	if err == nil && !d.admit(conn) {
		return nil, errCutOff
	}
	return conn, err
}

// A doorListener accepts through a door, and gives the address at which other machines reach it.
type doorListener struct {
	net.Listener
	door   *door
	public net.Addr
}

func (l doorListener) Addr() net.Addr { return l.public }

func (l doorListener) Accept() (net.Conn, error) {
	for {
		if conn, err := l.Listener.Accept(); err != nil || l.door.admit(conn) {
			return conn, err
		}
	}
}
