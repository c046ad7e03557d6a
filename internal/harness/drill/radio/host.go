package radio

// A Host is a server's machine, at an address that exists only in the emulation.
type Host struct {
	network *Network
	target  string // the real socket behind the address; empty while the machine is off
	side    int
	links   map[*link]bool
}

// Host is the machine at the address that stations dial. It answers nothing until it is started.
func (n *Network) Host(address string) *Host {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.hosts[address] == nil {
		n.hosts[address] = &Host{network: n, links: map[*link]bool{}}
	}
	return n.hosts[address]
}

// Start makes the host answer, by way of the real socket that listens at target.
func (h *Host) Start(target string) { h.network.with(func() { h.target = target }) }

// Die turns the machine off: its connections hang for ever, and dials go unanswered. Call it before killing the
// process, or stations will see the sockets close.
func (h *Host) Die() {
	h.network.with(func() {
		h.target = ""
		for l := range h.links {
			l.sever()
		}
	})
}

// SetSide puts the host on one side of a partition. Everything starts on side 0.
func (h *Host) SetSide(side int) { h.network.with(func() { h.side = side }) }
