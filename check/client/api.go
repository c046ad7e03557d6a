package client

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"

	"lifeboat/check/record"
)

// outside is the client behind every API call.
const outside = "outside"

// An API is one server's HTTP API.
type API struct {
	URL   string
	Token func() string // a replacement server needs a new one
	HTTP  *http.Client
	Log   *record.Log
}

// Trusting makes an HTTP client that accepts only the site's authority, with dates and names checked.
func Trusting(authorityPEM []byte) (*http.Client, error) {
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(authorityPEM) {
		return nil, errors.New("the site's authority is not a PEM certificate")
	}
	transport := &http.Transport{TLSClientConfig: &tls.Config{RootCAs: roots}, TLSHandshakeTimeout: 3 * time.Second}
	return &http.Client{Transport: transport, Timeout: 15 * time.Second}, nil
}

// A Reply is an HTTP answer that arrived in full.
type Reply struct {
	Code   int
	Header http.Header
	Body   []byte
}

// Get reads a path under /api/v1/, whatever its status code.
func (a *API) Get(ctx context.Context, path string) (Reply, error) {
	return a.Ask(ctx, http.MethodGet, path, Bearer(a.Token()), "")
}

// Bearer is the header that presents a token.
func Bearer(token string) http.Header { return http.Header{"Authorization": {"Bearer " + token}} }

// Ask sends any request with just those headers. The record has nothing of it.
func (a *API) Ask(ctx context.Context, method, path string, header http.Header, body string) (Reply, error) {
	request, err := http.NewRequestWithContext(ctx, method, a.URL+"/api/v1/"+path, strings.NewReader(body))
	if err != nil {
		return Reply{}, err
	}
	maps.Copy(request.Header, header)
	response, err := a.HTTP.Do(request)
	if invalid := (*tls.CertificateVerificationError)(nil); errors.As(err, &invalid) {
		a.add(record.Record{Probe: &record.Probe{Promise: 7, Claim: "every server's certificate is trusted", Failure: err.Error()}})
	}
	if err != nil {
		return Reply{}, err
	}
	defer response.Body.Close()
	data, err := io.ReadAll(response.Body)
	return Reply{response.StatusCode, response.Header, data}, err
}

// read is Get for an answer that is of use only if it is a success. It is decoded into value, if there is one.
func (a *API) read(ctx context.Context, path string, value any) (Reply, error) {
	reply, err := a.Get(ctx, path)
	if err == nil && reply.Code != http.StatusOK {
		err = fmt.Errorf("%s: %d %s", path, reply.Code, reply.Body)
	}
	if err == nil && value != nil {
		err = json.Unmarshal(reply.Body, value)
	}
	return reply, err
}

// Post sends a write once, with its Ref as the key. It gives the status code, or 0 if no answer came.
func (a *API) Post(ctx context.Context, w Write) int {
	w.Form = false
	a.add(record.Record{Sent: w.sent("")})
	header := Bearer(a.Token())
	header.Set("Idempotency-Key", w.Ref)
	reply, err := a.Ask(ctx, http.MethodPost, "writes", header, w.line())
	if err != nil {
		return 0
	}
	told := record.Told{Ref: w.Ref}
	switch reply.Code {
	case http.StatusCreated, http.StatusAccepted:
		if json.Unmarshal(reply.Body, &told) != nil {
			return 0
		}
		if reply.Code == http.StatusCreated {
			told.State = record.Safe // callers go by the code
		}
	case http.StatusBadRequest, http.StatusRequestEntityTooLarge, http.StatusUnprocessableEntity:
		told.State = record.Refused
	default:
		return reply.Code
	}
	a.add(record.Record{Told: &told})
	return reply.Code
}

func (a *API) add(r record.Record) {
	r.Who = outside
	a.Log.Add(r)
}
