package main

import (
	"context"
	"crypto/tls"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"sync"
	"time"

	"lifeboat/internal/harness/drill/radio"
)

// address exists only on the emulated radio. The test server's certificate is good for it.
const address = "127.0.0.1:443"

// A result's time and bytes run from the phones' first dial to the moment when the last new event was durable.
type result struct {
	Baseline  string  `json:"baseline"`
	Written   int     `json:"written"`
	Recovered int     `json:"recovered"`
	RebuildS  float64 `json:"rebuild_s"`
	AirBytes  int64   `json:"air_bytes"`
	AirtimeS  float64 `json:"airtime_s"` // close to rebuild_s when the radio is the limit
	PackS     float64 `json:"pack_s,omitempty"`
}

// A race is one rebuild: every phone at once, over the radio, to one HTTPS server.
type race struct {
	*site
	speedup float64
	network *radio.Network
	start   time.Time
	finish  context.CancelCauseFunc

	mu     sync.Mutex
	result result
}

var errComplete = fmt.Errorf("the server has every event: %w", context.Canceled)

func newRace(s *site, speedup float64) *race {
	return &race{site: s, speedup: speedup, network: radio.New(s.Seed), result: result{Written: len(s.events)}}
}

// run has each phone do its part. It ends when they have, or as soon as the server has everything.
func (r *race) run(ctx context.Context, h http.Handler, part func(context.Context, *http.Client, *phone) error) (result, error) {
	server := httptest.NewUnstartedServer(h)
	server.TLS = &tls.Config{CurvePreferences: []tls.CurveID{tls.X25519}, SessionTicketsDisabled: true}
	server.Config.ErrorLog = log.New(io.Discard, "", 0) // a phone reports its own failure
	server.StartTLS()
	defer server.Close()
	defer r.network.Close()
	r.network.Host(address).Start(server.Listener.Addr().String())

	ctx, r.finish = context.WithCancelCause(ctx)
	defer r.finish(nil)
	channels := r.addChannels()
	r.start = time.Now()
	var phones sync.WaitGroup
	for _, p := range r.phones {
		channel := r.ChannelOf(p.number)
		transport := server.Client().Transport.(*http.Transport).Clone()
		transport.DialContext = channels[channel].AddStation(r.SlowMbitS(channel, p.number) * r.speedup).Dial
		transport.TLSClientConfig.CurvePreferences = server.TLS.CurvePreferences
		transport.MaxIdleConnsPerHost = 64
		phones.Go(func() {
			if err := part(ctx, &http.Client{Transport: transport}, p); err != nil {
				r.finish(err)
			}
		})
	}
	phones.Wait()
	if err := context.Cause(ctx); err != nil && err != errComplete { //nolint:errorlint // it is never wrapped
		return result{}, err
	}
	return r.recovered(0), nil
}

func (r *race) addChannels() (channels []*radio.Channel) {
	for _, cfg := range r.Radio() {
		cfg.MbitS *= r.speedup
		cfg.RTT = time.Duration(float64(cfg.RTT) / r.speedup)
		channels = append(channels, r.network.AddChannel(cfg))
	}
	return channels
}

// recovered notes that n more events are durable, and returns the result so far.
func (r *race) recovered(n int) result {
	r.mu.Lock()
	defer r.mu.Unlock()
	if n > 0 {
		air := r.network.Counters()
		r.result.Recovered += n
		r.result.RebuildS = time.Since(r.start).Round(time.Millisecond).Seconds() * r.speedup
		r.result.AirBytes = air.Bytes()
		r.result.AirtimeS = air.Airtime.Round(time.Millisecond).Seconds() * r.speedup
	}
	if r.result.Recovered == r.result.Written {
		r.finish(errComplete)
	}
	return r.result
}

// call makes one request, and returns the body of a successful reply.
func call(ctx context.Context, client *http.Client, method, url string, header http.Header, body io.Reader) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return nil, err
	}
	if header != nil {
		request.Header = header
	}
	response, err := client.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	reply, err := io.ReadAll(response.Body)
	if err == nil && response.StatusCode >= http.StatusMultipleChoices {
		err = fmt.Errorf("%s %s: %s: %.200s", method, request.URL.Path, response.Status, reply)
	}
	return reply, err
}
