package nearby

import (
	"net"

	"lifeboat/internal/core/phone"
	"lifeboat/internal/host/phonehost"
	"lifeboat/internal/host/rtc"
	"lifeboat/internal/model/clock"
)

// answerBrowsers listens for browsers on the UDP port with the same number as the phone's TCP port, or on any other if
// that one is taken. It returns what must follow the phone's addresses, which is nothing if it cannot listen.
func (n *Network) answerBrowsers(ip net.IP, host *phonehost.Host) (entries []string, stop func()) {
	var seed [32]byte
	host.Do(func(p *phone.Phone, _ clock.Now) { seed = p.Mesh().CertificateSeed() })
	for _, port := range []int{n.Port, 0} {
		entry, stop, err := rtc.AnswerBrowsers(&net.UDPAddr{IP: ip, Port: port}, seed, host.Answer)
		if err == nil {
			return []string{entry.String()}, stop
		}
		n.Log.Warn("cannot listen for browsers on this UDP port", "port", port, "error", err)
	}
	return nil, func() {}
}
