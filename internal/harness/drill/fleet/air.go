package fleet

import (
	"context"
	"encoding/binary"
	"net"
	"slices"
	"time"

	"lifeboat/internal/harness/drill/fleet/plan"
	"lifeboat/internal/harness/drill/history"
	"lifeboat/internal/harness/drill/radio"
	"lifeboat/internal/harness/drill/scenario"
	"lifeboat/internal/host/link"
)

// air is a site's emulated radio. All its phones share it, so it runs on the server's machine, in front of the server.
type air struct {
	*radio.Network
	site     *plan.Site
	channels []*radio.Channel
	stations []*radio.Station
}

func newAir(site *plan.Site) *air {
	a := &air{Network: radio.New(site.Seed), site: site}
	for _, c := range site.Radio() {
		a.channels = append(a.channels, a.AddChannel(c))
	}
	for n := range site.Phones.Count {
		channel := site.ChannelOf(n)
		a.stations = append(a.stations, a.channels[channel].AddStation(site.SlowMbitS(channel, n)))
	}
	return a
}

// serve puts a server on the air at a public address. Once it is taken off, its connections hang.
func (a *air) serve(ctx context.Context, public, server string) (off func(), err error) {
	listener, err := net.Listen("tcp", public)
	if err != nil {
		return nil, err
	}
	host := a.Host(history.Address(0))
	host.Start(server)
	go func() {
		for conn, err := listener.Accept(); err == nil; conn, err = listener.Accept() {
			go a.carry(ctx, conn)
		}
	}()
	return func() {
		listener.Close()
		host.Die()
	}, nil
}

func (a *air) carry(ctx context.Context, conn net.Conn) {
	ctx, cancel := context.WithTimeout(ctx, link.DialTimeout)
	defer cancel()
	deadline, _ := ctx.Deadline()
	var phone uint32
	_ = conn.SetReadDeadline(deadline) // the read reports a closed connection
	if err := binary.Read(conn, binary.BigEndian, &phone); err != nil || int(phone) >= len(a.stations) {
		conn.Close()
		return
	}
	_ = conn.SetReadDeadline(time.Time{})
	_ = a.stations[phone].Carry(ctx, conn, history.Address(0)) // a failure closes conn, which tells the phone
}

// harm carries out a step that concerns the radio. Where two of a kind overlap, the first to end ends both.
func (a *air) harm(cue plan.Cue) {
	channel := slices.IndexFunc(a.site.Channels, func(c scenario.Channel) bool { return c.Name == cue.Channel })
	switch {
	case cue.Do == scenario.ChannelDown:
		a.channels[channel].SetDown(cue.Begins)
	case cue.Do == scenario.ChannelDegraded && cue.Begins:
		a.channels[channel].Degrade(cue.MbitS, cue.Loss)
	case cue.Do == scenario.ChannelDegraded:
		a.channels[channel].Restore()
	}
	for _, n := range cue.Phones.List(len(a.stations)) {
		switch station := a.stations[n]; cue.Do {
		case scenario.DropReplies:
			station.SetDropReplies(cue.Begins)
		case scenario.PhoneOffline:
			station.SetOffline(cue.Begins)
		case scenario.PhoneBlackholed:
			station.SetBlackholed(cue.Begins)
		case scenario.PhoneRoams:
			to := channel
			if !cue.Begins {
				to = a.site.ChannelOf(n)
			}
			station.Roam(a.channels[to], a.site.SlowMbitS(to, n))
		default: // the phone's own machine does it
		}
	}
}
