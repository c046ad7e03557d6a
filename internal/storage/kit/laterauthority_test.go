package kit

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"net"
	"testing"
	"time"
)

// refusalsUntilTrusted counts the handshakes that a Go client with one authority fails at a locked server. It gives -1 if
// the client accepts no kind of leaf.
func refusalsUntilTrusted(authority []byte, server *Identity) int {
	leaves := must(server.Lock().Clear.Leaves(nil, time.Now))
	conn, _ := net.Pipe()
	for refused := range kindsOfLeaf * refusalsBeforeOther {
		if refused%refusalsBeforeOther == 0 {
			shown := must(leaves.GetCertificate(&tls.ClientHelloInfo{Conn: conn}))
			options := x509.VerifyOptions{DNSName: "localhost", Roots: x509.NewCertPool(), Intermediates: x509.NewCertPool()}
			options.Roots.AppendCertsFromPEM(authority)
			for _, der := range shown.Certificate[1:] {
				options.Intermediates.AddCert(must(x509.ParseCertificate(der)))
			}
			if _, err := shown.Leaf.Verify(options); err == nil {
				return refused
			}
		}
		leaves.NoteHandshake(conn.RemoteAddr(), false)
	}
	return -1
}

func TestAKitsAuthorityAdmitsTheServersOfLaterKitsAndOfNoEarlierOne(t *testing.T) {
	kits := laterKits(12)
	for installed, k := range kits {
		authority := must(k.NewIdentity(rand.Reader)).AuthorityPEM()
		for serving, k := range kits {
			server, want := must(k.NewIdentity(rand.Reader)), 0
			if serving < installed {
				want = -1
			} else if installed == 0 && serving > 1 {
				want = refusalsBeforeOther
			}
			if got := refusalsUntilTrusted(authority, server); got != want {
				t.Errorf("with kit %d's authority, kit %d's server was refused %d times, want %d", installed+1, serving+1, got, want)
			}
			if serving >= installed && !bytes.Equal(server.AuthorityAfter(installed), authority) {
				t.Errorf("kit %d's server gives another authority as kit %d's", serving+1, installed+1)
			}
		}
	}
}

// Its servers that 0.7.0 made have no renewal, and a browser must be able to reach those too.
func TestAThirdKitOfRelease070KeepsTheSecondsAuthorityAndItsSuccessorDoesNot(t *testing.T) {
	kits := laterKits(2)
	kits[2].Heritage.RenewsTLS = false
	second, third := must(kits[1].NewIdentity(rand.Reader)), must(must(Parse(kits[2].Marshal())).NewIdentity(rand.Reader))
	if !bytes.Equal(third.AuthorityPEM(), second.AuthorityPEM()) || !bytes.Equal(must(third.Successor(kits[2].Seed)).Marshal(), kits[2].Marshal()) {
		t.Error("the third kit has changed")
	}
	fourth := must(must(third.Successor(NewDraft())).NewIdentity(rand.Reader))
	if refusalsUntilTrusted(third.AuthorityPEM(), fourth) != 0 || refusalsUntilTrusted(fourth.AuthorityPEM(), third) != -1 {
		t.Error("the fourth kit's authority does not follow the third's")
	}
	for i, id := range []*Identity{must(kits[0].NewIdentity(rand.Reader)), second, third, fourth} {
		if shares := id.Lock().Clear.SharesAuthority(); shares != (id == third) {
			t.Errorf("kit %d is said to share an earlier one's authority: %v", i+1, shares)
		}
	}
}

func TestAClientThatHasFailedIsSoonShownALeafOfThePresentAuthority(t *testing.T) {
	server := must(laterKits(2)[2].NewIdentity(rand.Reader))
	conn, _ := net.Pipe()
	for name, c := range map[string]struct {
		extensions      []uint16
		completes, want string // the leaves are Present or inherited
	}{
		"Chromium": {[]uint16{applicationSettings}, "nnnnnnnnnnnnnn", "PPPPPPPPPPPPPP"},
		"OpenSSL":  {[]uint16{encryptThenMAC}, "nnnnnnnnnnnnnn", "PPPPPPPPPPPPPP"},
		"another":  {nil, "nnnnnnnnnnnnnn", "PPPPPPiPPPPPiP"},
		"one with the first certificate, on poor Wi-Fi": {nil, "nnnnnnynnynnnnnny", "PPPPPPiiiiiiiiiiP"},
	} {
		leaves, got := must(server.Leaves(nil, time.Now)), ""
		for _, completed := range c.completes {
			chain := must(leaves.GetCertificate(&tls.ClientHelloInfo{Conn: conn, Extensions: c.extensions})).Certificate
			got += map[int]string{2: "i", 3: "P"}[len(chain)]
			leaves.NoteHandshake(conn.RemoteAddr(), completed == 'y')
		}
		if got != c.want {
			t.Errorf("%s was shown %s, want %s", name, got, c.want)
		}
	}
}

func TestWgetIsShownTheInheritedChainOnceItHasHungUpSixTimes(t *testing.T) {
	server := must(laterKits(2)[2].NewIdentity(rand.Reader))
	conn, _ := net.Pipe()
	gnuTLS := []uint16{5, 10, 11, 13, 35, 51, 43, 49, 65281, 45, 28, 21} // as wget 1.21.3 sends them
	for name, c := range map[string]struct {
		extensions     []uint16
		requests, want string // the leaves are Present or inherited
	}{
		"wget with the first certificate":    {gnuTLS, "nnnnnnyyyyyyyy", "PPPPPPiiiiiiii"},
		"wget with the present one":          {gnuTLS, "yyyyyyyy", "PPPPPPPP"},
		"a browser that connects in advance": {nil, "nnnnnnnn", "PPPPPPPP"},
	} {
		leaves, got := must(server.Leaves(nil, time.Now)), ""
		for _, requested := range c.requests {
			chain := must(leaves.GetCertificate(&tls.ClientHelloInfo{Conn: conn, Extensions: c.extensions})).Certificate
			got += map[int]string{2: "i", 3: "P"}[len(chain)]
			if requested == 'y' {
				leaves.NoteHandshake(conn.RemoteAddr(), true)
			}
			leaves.NoteClosed(conn.RemoteAddr())
		}
		if got != c.want {
			t.Errorf("%s was shown %s, want %s", name, got, c.want)
		}
	}
}
