//go:build unix

package story

import (
	"cmp"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"sync"
)

// picked has every address that has been given out. Its server may be down, and will want it again.
var picked sync.Map

// freeAddress picks a port below those that systems hand out, so that nothing takes it while its server is down.
// LIFEBOAT_PORTS, as in 28000-28999, keeps runs on one machine apart.
func freeAddress() string {
	var first, last int
	ports := cmp.Or(os.Getenv("LIFEBOAT_PORTS"), "20000-31999")
	if _, err := fmt.Sscanf(ports, "%d-%d", &first, &last); err != nil || first > last {
		must(fmt.Errorf("LIFEBOAT_PORTS is %q, and not a range such as 28000-28999", ports))
	}
	for _, offset := range rand.Perm(last - first + 1) {
		address := fmt.Sprintf("127.0.0.1:%d", first+offset)
		if _, taken := picked.LoadOrStore(address, true); taken {
			continue
		}
		if listener, err := net.Listen("tcp", address); err == nil {
			listener.Close()
			return address
		}
	}
	panic(stuck{fmt.Errorf("no port in %s is free", ports)})
}
