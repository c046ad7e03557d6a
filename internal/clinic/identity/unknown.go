package identity

import (
	"io"
	"strings"
)

// Alias words are unlike each other when shouted, and none is a triage colour. Each list has 32.
var (
	aliasFirst = strings.Fields(`Alder Bamboo Cedar Clover Cocoa Cotton Daisy Fennel Ginger Hazel Ivy Jasmine Juniper Lemon
		Lotus Mango Maple Nutmeg Olive Orchid Papaya Pepper Poppy Quince Rowan Saffron Sorrel Thistle Tulip Vanilla Walnut Willow`)
	aliasSecond = strings.Fields(`Anchor Bridge Canyon Castle Comet Delta Desert Forest Fountain Garden Glacier Harbour Hill Island
		Jetty Lagoon Lantern Market Meadow Mountain Ocean Planet Prairie Quarry Rainbow River Station Summit Temple Tower Valley Window`)
)

// wristbandAlphabet has 32 characters, without I, O, S and Z, which are misread as digits.
const wristbandAlphabet = "0123456789ABCDEFGHJKLMNPQRTUVWXY"

// Unknown draws a wristband number and a spoken alias for a patient who cannot say who they are.
// The number has 40 random bits, since phones that cannot reach each other must not draw the same one.
func Unknown(random io.Reader) (key, alias string, err error) {
	var b [10]byte
	if _, err := io.ReadFull(random, b[:]); err != nil {
		return "", "", err
	}
	for i := range 8 {
		b[i] = wristbandAlphabet[b[i]%32]
	}
	return "U-" + string(b[:4]) + "-" + string(b[4:8]), aliasFirst[b[8]%32] + " " + aliasSecond[b[9]%32], nil
}
