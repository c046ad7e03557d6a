package kit_test

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"net"
	"testing"
	"time"

	"lifeboat/internal/storage/kit"
)

const year = 365 * 24 * time.Hour

// chain returns what a server whose clock says now shows a client that asks for name.
func chain(t *testing.T, id *kit.Identity, hosts []string, now time.Time, name string) []*x509.Certificate {
	t.Helper()
	leaves, err := id.Leaves(hosts, func() time.Time { return now })
	if err != nil {
		t.Fatal(err)
	}
	listener, err := tls.Listen("tcp", "127.0.0.1:0", &tls.Config{GetCertificate: leaves.GetCertificate})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = conn.Write([]byte{0})
			_ = conn.Close()
		}
	}()
	conn, err := tls.Dial("tcp", listener.Addr().String(), &tls.Config{ServerName: name, InsecureSkipVerify: true})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = conn.Close() })
	return conn.ConnectionState().PeerCertificates
}

// verify checks a chain as a browser that installed id's authority would.
func verify(id *kit.Identity, certs []*x509.Certificate, host string, at time.Time) error {
	options := x509.VerifyOptions{DNSName: host, CurrentTime: at, Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
	options.Roots.AppendCertsFromPEM(id.AuthorityPEM())
	options.Intermediates.AddCert(certs[1])
	_, err := certs[0].Verify(options)
	return err
}

func TestAReplacementIsAlreadyTrusted(t *testing.T) {
	k := newKit(t, 1, "clinic.example", "203.0.113.7")
	first, second := newIdentity(t, k, 1), newIdentity(t, k, 2)
	if !bytes.Equal(first.Authority, second.Authority) || first.CopyKey != second.CopyKey {
		t.Fatal("two servers of one kit differ in their authority or copy key")
	}
	certs := chain(t, second, []string{"192.168.4.1", "203.0.113.7", "Clinic.example", "bank.example", "198.51.100.1"}, founded, "ward.local")
	for host, want := range map[string]bool{
		"127.0.0.1": true, "192.168.4.1": true, "203.0.113.7": true, "clinic.example": true, "ward.local": true,
		"bank.example": false, "198.51.100.1": false,
	} {
		if err := verify(first, certs, host, founded); (err == nil) != want {
			t.Errorf("%s: %v", host, err)
		}
	}
	if verify(newIdentity(t, newKit(t, 2), 1), certs, "127.0.0.1", founded) == nil {
		t.Error("another site's authority accepted the chain")
	}
}

func TestAStolenServerCannotForgeAPublicSite(t *testing.T) {
	id := newIdentity(t, newKit(t, 1), 1)
	root, _ := x509.ParseCertificate(id.Authority)
	if !root.PermittedDNSDomainsCritical || len(root.PermittedDNSDomains) == 0 {
		t.Fatal("the authority is not limited by name")
	}
	for _, network := range root.PermittedIPRanges {
		if network.Contains(net.ParseIP("198.51.100.1")) || network.Contains(net.ParseIP("2001:db8::1")) {
			t.Errorf("the authority covers %v", network)
		}
	}
}

func TestTheIntermediateHasTheRootsConstraints(t *testing.T) {
	id := newIdentity(t, newKit(t, 1, "clinic.example", "203.0.113.7"), 1)
	root, _ := x509.ParseCertificate(id.Authority)
	issuer, _ := x509.ParseCertificate(id.Issuer)
	limits := func(c *x509.Certificate) string {
		return fmt.Sprint(c.PermittedDNSDomainsCritical, c.PermittedDNSDomains, c.PermittedIPRanges)
	}
	if limits(issuer) != limits(root) {
		t.Errorf("got %s, want %s", limits(issuer), limits(root))
	}
}

func TestNoClockSpoilsTheLeafOfChromiumOrFirefox(t *testing.T) {
	id := newIdentity(t, newKit(t, 1), 1)
	issuer, _ := x509.ParseCertificate(id.Issuer)
	conn, _ := net.Pipe()
	clocks := []time.Time{time.Unix(0, 0), founded.Add(-5 * year), founded, founded.AddDate(0, 15, 0), founded.Add(30 * year)}
	for _, extension := range []uint16{17513, 17613, 34} {
		for _, server := range clocks {
			leaves, _ := id.Leaves(nil, func() time.Time { return server })
			cert, err := leaves.GetCertificate(&tls.ClientHelloInfo{Conn: conn, Extensions: []uint16{0, extension}})
			if err != nil {
				t.Fatal(err)
			}
			for _, browser := range clocks {
				if err := verify(id, []*x509.Certificate{cert.Leaf, issuer}, "localhost", browser); err != nil {
					t.Errorf("server at %v, browser at %v: %v", server, browser, err)
				}
			}
		}
	}
}

func TestLeavesOutliveWrongClocks(t *testing.T) {
	id := newIdentity(t, newKit(t, 1), 1)
	later := founded.Add(20 * year)
	for name, c := range map[string]struct{ server, browser time.Time }{
		"1970":                         {time.Unix(0, 0), founded.Add(2 * year)},
		"twenty years on":              {later, later},
		"a year ahead":                 {later.Add(year), later},
		"a year behind":                {later.Add(-year), later},
		"a browser day slow":           {founded, founded.AddDate(0, 0, -1)},
		"a slow browser at a new site": {founded, founded.AddDate(0, 0, -35)},
		"a kit made on a fast clock":   {founded.AddDate(0, 0, -62), founded.AddDate(0, 0, -62)},
	} {
		certs := chain(t, id, nil, c.server, "localhost")
		if err := verify(id, certs, "localhost", c.browser); err != nil {
			t.Errorf("%s: %v", name, err)
		}
		if life := certs[0].NotAfter.Sub(certs[0].NotBefore); life >= 825*24*time.Hour {
			t.Errorf("%s: the leaf lives for %v", name, life)
		}
	}
}

func TestGoPhonesGetASmallCertificate(t *testing.T) {
	id := newIdentity(t, newKit(t, 1), 1)
	small, full := chain(t, id, nil, founded, kit.PhoneName), chain(t, id, nil, founded, "localhost")
	t.Logf("minimal: %d bytes; for browsers: %d", len(small[0].Raw), len(full[0].Raw)+len(full[1].Raw))
	if len(small) != 1 || len(small[0].Raw) > 200 {
		t.Errorf("got %d certificates, the first of %d bytes", len(small), len(small[0].Raw))
	}
}

func TestAClientThatKeepsRefusingIsShownEachKindOfLeafInTurn(t *testing.T) {
	leaves, _ := newIdentity(t, newKit(t, 1), 1).Leaves(nil, func() time.Time { return founded })
	conn, _ := net.Pipe()
	var shown string
	for _, completed := range "nnnnny" + "nnnnnn" + "ynnnnny" + "nnnnnn" + "y" {
		cert, err := leaves.GetCertificate(&tls.ClientHelloInfo{Conn: conn})
		if err != nil {
			t.Fatal(err)
		}
		shown += map[bool]string{false: "d", true: "A"}[cert.Leaf.NotAfter.Year() > 3000]
		leaves.NoteHandshake(conn.RemoteAddr(), completed == 'y')
	}
	if want := "dddddd" + "dddddd" + "AAAAAAA" + "AAAAAA" + "d"; shown != want {
		t.Errorf("dated leaves, and those for all time: got %s, want %s", shown, want)
	}
}
