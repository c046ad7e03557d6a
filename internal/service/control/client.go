package control

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"lifeboat/internal/service/audit"
)

// ErrNotRunning means that no server answers for the folder.
var ErrNotRunning = errors.New("no server is running")

// transport uses no proxy, whatever the environment says.
var transport = &http.Transport{DisableCompression: true}

// A Client sends commands to one folder's server.
type Client struct {
	dir    string
	ticket func() (ticket, error)
	// pages is those of the last answer to Coverage.
	pages atomic.Pointer[coveredPages]
}

// NewClient returns a client of whichever server is running on dir at the time of each call.
func NewClient(dir string) *Client {
	return &Client{dir: dir, ticket: func() (t ticket, err error) {
		text, err := os.ReadFile(filepath.Join(dir, ticketFile))
		if err != nil {
			return t, err
		}
		if json.Unmarshal(text, &t) != nil || t.Answer == "" {
			return t, fs.ErrNotExist
		}
		return t, nil
	}}
}

// post sends a command, and returns the response if it succeeded.
func (c *Client) post(ctx context.Context, path string, args any) (*http.Response, error) {
	body, err := json.Marshal(args)
	if err != nil {
		return nil, err
	}
	return c.send(ctx, path, bytes.NewReader(body))
}

func (c *Client) send(ctx context.Context, path string, body io.Reader) (*http.Response, error) {
	notRunning := fmt.Errorf("%w on %s", ErrNotRunning, c.dir)
	t, err := c.ticket()
	if errors.Is(err, fs.ErrNotExist) {
		return nil, notRunning
	} else if err != nil {
		return nil, err
	}
	request, err := c.newRequest(ctx, t, path, body)
	if err != nil {
		return nil, err
	}
	response, err := transport.RoundTrip(request)
	switch {
	case ctx.Err() != nil && err != nil:
		return nil, fmt.Errorf("the server on %s does not answer: %w", c.dir, ctx.Err())
	case err != nil:
		return nil, notRunning
	case response.Header.Get(secretHeader) != t.Answer:
		err = notRunning
	case response.StatusCode != http.StatusOK:
		reason, _ := io.ReadAll(response.Body)
		err = errors.New(strings.TrimSpace(string(reason)))
	default:
		return response, nil
	}
	response.Body.Close()
	return nil, err
}

func (c *Client) newRequest(ctx context.Context, t ticket, path string, body io.Reader) (*http.Request, error) {
	dir, errDir := filepath.Abs(c.dir)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+t.Address+path, body)
	if err := errors.Join(errDir, err); err != nil {
		return nil, err
	}
	request.Header.Set(secretHeader, t.Ask)
	request.Header.Set(folderHeader, url.PathEscape(dir))
	return request, nil
}

// A command is one thing that a server can be asked, with the types of its arguments and its result.
type command[Args, Result any] string

func (path command[Args, Result]) call(ctx context.Context, c *Client, args Args) (result Result, err error) {
	response, err := c.post(ctx, string(path), args)
	if err != nil {
		return result, err
	}
	defer response.Body.Close()
	err = json.NewDecoder(response.Body).Decode(&result)
	return result, err
}

func (path command[Args, Result]) row(logs audit.Rule, f func(context.Context, Args) (Result, error)) route {
	return route{string(path), logs, func(w http.ResponseWriter, r *http.Request) {
		var args Args
		var result Result
		err := json.NewDecoder(r.Body).Decode(&args)
		if err == nil {
			result, err = f(r.Context(), args)
		}
		if err == nil {
			err = json.NewEncoder(w).Encode(result)
		}
		if err != nil {
			http.Error(w, err.Error(), http.StatusConflict)
		}
	}}
}
