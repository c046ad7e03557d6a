package link

import (
	"cmp"
	"fmt"
	"net"
	"net/url"
	"strconv"
	"strings"
)

// CleanURL checks a server's address as a person typed it, and returns it in the form https://HOST:PORT.
func CleanURL(text string) (string, error) {
	u, err := url.Parse(strings.TrimSpace(text))
	if err != nil || u.Scheme != "https" || u.Hostname() == "" || u.User != nil || strings.Trim(u.Path, "/") != "" {
		return "", fmt.Errorf("%q is not a server's address; write it as https://HOST:PORT", text)
	}
	port := cmp.Or(u.Port(), "443")
	if n, err := strconv.ParseUint(port, 10, 16); err != nil || n == 0 {
		return "", fmt.Errorf("the port in %q must be from 1 to 65535", text)
	}
	return "https://" + net.JoinHostPort(strings.ToLower(u.Hostname()), port), nil
}
