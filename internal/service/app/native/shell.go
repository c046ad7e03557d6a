package native

import (
	"bufio"
	"crypto/aes"
	"crypto/cipher"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync"

	"lifeboat/internal/core/phone/quiet"
	"lifeboat/internal/host/lan"
)

// A Shell is the platform's program that started this process. They talk in the lines of internal/service/app/native/doc.go.
type Shell struct {
	in  *bufio.Scanner
	out io.Writer
	log *slog.Logger
	key cipher.AEAD

	mu      sync.Mutex // guards out, and all below
	device  quiet.Device
	network string // the last line about it
	news    bool   // the engine has yet to be woken for the last lines
	waking  bool   // it is being woken
	told    string // "awake" or "sleep", whichever the shell was last told; empty if it is owed an answer
}

// NewShell reads the shell's first line, which has the key. From then on the process has only the networks that the shell names.
func NewShell(in io.Reader, out io.Writer, log *slog.Logger) (*Shell, error) {
	s := &Shell{in: bufio.NewScanner(in), out: out, log: log, device: quiet.Device{Offline: true}}
	s.in.Scan()
	digits, named := strings.CutPrefix(s.in.Text(), "key ")
	key, err := hex.DecodeString(digits)
	if !named || err != nil || len(key) != 32 {
		return nil, errors.New(`with --shell, the first line of input must be "key", a space and 64 hex digits`)
	}
	lan.SetAdapters(nil)
	block, err := aes.NewCipher(key)
	if err == nil {
		s.key, err = cipher.NewGCMWithRandomNonce(block)
	}
	return s, err
}

// Show tells the shell where the screens are.
func (s *Shell) Show(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	fmt.Fprintln(s.out, "open", address)
}

// Listen takes the shell's lines until its output closes.
func (s *Shell) Listen() {
	for s.in.Scan() {
		if err := s.take(s.in.Text()); err != nil {
			s.log.Warn("a line from the shell was ignored", "error", err)
		}
	}
}

func (s *Shell) take(line string) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	before := s.device
	defer func() {
		if s.device != before { // the device could be suspended again before the engine's next turn
			s.news = true
			fmt.Fprintln(s.out, "awake")
		}
	}()
	switch subject, rest, _ := strings.Cut(line, " "); {
	case line == "screen on", line == "screen off":
		s.device.InUse = rest == "on"
	case line == "charging yes", line == "charging no":
		s.device.Charging = rest == "yes"
	case line == "battery low", line == "battery fine":
		s.device.BatteryLow = rest == "low"
	case line == "alarm":
		s.news = true
	case subject == "network" && rest != s.network:
		adapters, err := parseNetwork(rest)
		if err != nil {
			return fmt.Errorf("%q: %w", line, err)
		}
		lan.SetAdapters(adapters)
		s.network, s.device.Offline = rest, len(adapters) == 0
		s.news = true
	}
	return nil
}

// parseNetwork reads "none", or an interface's index and its addresses.
func parseNetwork(text string) ([]lan.Adapter, error) {
	if text == "none" {
		return nil, nil
	}
	first, addresses, _ := strings.Cut(text, " ")
	index, err := strconv.Atoi(first)
	if err != nil {
		return nil, err
	}
	adapter := lan.Adapter{Interface: net.Interface{Index: index, Flags: net.FlagUp | net.FlagRunning | net.FlagMulticast}}
	for address := range strings.FieldsSeq(addresses) {
		prefix, err := netip.ParsePrefix(address)
		if err != nil {
			return nil, err
		}
		adapter.Addresses = append(adapter.Addresses, prefix)
	}
	return []lan.Adapter{adapter}, nil
}

func (s *Shell) currentDevice() quiet.Device {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.device
}

// passOn gives the device's state to the engine, and says whether it must be woken. After that the engine's next
// decision goes to the shell, changed or not, as the answer to its lines. The shell may be nil.
func (s *Shell) passOn(tellEngine func(device quiet.Device, wake bool)) {
	if s == nil {
		return
	}
	s.mu.Lock()
	device, news := s.device, s.news
	s.news, s.waking = false, news
	s.mu.Unlock()
	tellEngine(device, news)
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.waking {
		s.waking, s.told = false, ""
	}
}

// follow tells the shell of the engine's decision, if that is news. The shell may be nil.
func (s *Shell) follow(d quiet.Decision) {
	if s == nil {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	switch {
	case s.news || s.waking: // the decision may be older than the news
	case d.Asleep() && s.told != "sleep":
		s.told = "sleep"
		fmt.Fprintln(s.out, "sleep", d.Sleep.Milliseconds())
	case !d.Asleep() && s.told != "awake":
		s.told = "awake"
		fmt.Fprintln(s.out, "awake")
	}
}
