package kit

import (
	"cmp"
	"errors"
	"fmt"
	"regexp"
	"strings"
	"unicode"
	"unicode/utf8"
)

// A Network is what a new router must be given, so that phones find a replacement with no help.
//
// It is a note beside a kit's code and no part of it. So it need not be retyped, and a copy that has lost it still works.
// Any field may be empty.
type Network struct {
	Address  string `json:"address"` // the server's, as https://HOST:PORT
	WiFi     string `json:"wifi"`    // its name
	Password string `json:"password"`
}

const (
	addressLabel  = "# Server's address: "
	wifiLabel     = "# Wi-Fi name: "
	passwordLabel = "# Wi-Fi password: "
	// unwritten leaves room for a pen on the printed page.
	unwritten = "______________________________"
)

// Wi-Fi's own limits, in bytes.
const (
	maxWiFiName     = 32
	maxWiFiPassword = 64
)

// CheckWiFi refuses a name or a password that no router would take.
func (n Network) CheckWiFi() error {
	switch both := n.WiFi + n.Password; {
	case !utf8.ValidString(both) || strings.ContainsFunc(both, unicode.IsControl):
		return errors.New("a Wi-Fi's name and password are plain text, each on one line")
	case len(n.WiFi) > maxWiFiName:
		return fmt.Errorf("a Wi-Fi's name has at most %d bytes", maxWiFiName)
	case len(n.Password) > maxWiFiPassword:
		return fmt.Errorf("a Wi-Fi's password has at most %d bytes", maxWiFiPassword)
	case n.WiFi == "" && n.Password != "":
		return errors.New("give the Wi-Fi's name as well as its password")
	}
	return nil
}

// lines writes the note. An empty field is shown as blank, or left out if that is empty too.
func (n Network) lines(blank string) (text string) {
	for _, field := range [][2]string{{addressLabel, n.Address}, {wifiLabel, n.WiFi}, {passwordLabel, n.Password}} {
		if value := cmp.Or(field[1], blank); value != "" {
			text += field[0] + value + "\n"
		}
	}
	return text
}

var plainAddress = regexp.MustCompile(`^https://[][0-9a-z.:-]{1,100}:\d{1,5}$`)

// readNetwork finds the note in a kit's text. Nothing checks it as a row is checked, so what is malformed is left out.
func readNetwork(text string) (n Network) {
	fields := map[string]*string{addressLabel: &n.Address, wifiLabel: &n.WiFi, passwordLabel: &n.Password}
	for line := range strings.Lines(text) {
		for label, field := range fields {
			if value, found := strings.CutPrefix(strings.TrimRight(line, "\r\n"), label); found && value != unwritten {
				*field = value
			}
		}
	}
	if n.Address = strings.TrimSpace(n.Address); !plainAddress.MatchString(n.Address) {
		n.Address = ""
	}
	if n.CheckWiFi() != nil {
		n.WiFi, n.Password = "", ""
	}
	return n
}
