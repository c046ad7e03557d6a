package rtc

import "net"

// maxPacket is more than a browser puts in one datagram.
const maxPacket = 1500

// packets presents one caller's datagrams as the socket that an ICE agent expects.
type packets struct {
	net.Conn
	ended func() // is called when reading fails
}

func (p *packets) ReadFrom(buffer []byte) (int, net.Addr, error) {
	n, err := p.Read(buffer)
	if err != nil {
		p.ended()
	}
	return n, p.RemoteAddr(), err
}

func (p *packets) WriteTo(packet []byte, _ net.Addr) (int, error) { return p.Write(packet) }

// LocalAddr is a placeholder in the caller's IP family. The agent needs one local candidate, which is never sent anywhere.
// Given the real socket's wildcard address, it would make one for each of the machine's networks.
func (p *packets) LocalAddr() net.Addr {
	port := p.Conn.LocalAddr().(*net.UDPAddr).Port
	if p.RemoteAddr().(*net.UDPAddr).IP.To4() == nil {
		return &net.UDPAddr{IP: net.IPv6loopback, Port: port}
	}
	return &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1), Port: port}
}
