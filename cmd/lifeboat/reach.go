package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"time"

	"github.com/spf13/cobra"

	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/host/wake"
	"lifeboat/internal/service/cases"
	"lifeboat/internal/service/control"
	"lifeboat/internal/storage/durable"
	"lifeboat/internal/storage/folder"
)

// A script may run a command in the same instant as serve. A command that can do without a server waits less.
const (
	waitToChange = 4 * time.Second
	waitToRead   = time.Second
	// answerWithin is how long a server that has the port may take over the simplest question.
	answerWithin = 10 * time.Second
)

// reach returns a client of the server that is running on dir, or that starts within the wait.
func reach(cmd *cobra.Command, dir string, wait time.Duration) (*control.Client, error) {
	ctx, cancel := context.WithTimeout(cmd.Context(), wait+answerWithin)
	defer cancel()
	client := control.NewClient(dir)
	for began := time.Now(); ; wake.After(ctx, 20*time.Millisecond) {
		role, err := client.Role(ctx)
		if errors.Is(err, context.DeadlineExceeded) && isFree(dir) { // some other program has taken the last server's port
			err = fmt.Errorf("%w on %s", control.ErrNotRunning, dir)
		}
		switch {
		case err == nil && role.Locked:
			return client, offerKit(cmd, dir, client)
		case err == nil: // the command may want another kit than the server's, as for an older file
			return client, nil
		case !errors.Is(err, control.ErrNotRunning):
			return client, err
		case folder.IsPhone(dir):
			return nil, fmt.Errorf("%s is a phone's folder, not a server's", dir)
		case time.Since(began) < wait:
		case !folder.IsServer(dir):
			return nil, fmt.Errorf("%s %w", dir, folder.ErrNoSite)
		default:
			return nil, fmt.Errorf("%w; start it with `lifeboat serve`", err)
		}
	}
}

// isFree reports whether no process has a folder.
func isFree(dir string) bool {
	lock, err := durable.Lock(dir)
	return err == nil && lock.Close() == nil
}

// change runs a command that needs a running server.
func change(cmd *cobra.Command, dir string, f func(context.Context, *control.Client) error) error {
	client, err := reach(cmd, dir, waitToChange)
	if err != nil {
		return err
	}
	return f(cmd.Context(), client)
}

// read runs a command on the running server, or else on what its folder holds.
func read(cmd *cobra.Command, dir string, f func(context.Context, *control.Client) error) error {
	client, err := reach(cmd, dir, waitToRead)
	switch {
	case errors.Is(err, control.ErrNotRunning) && !folder.NeverServed(dir):
		return readFolder(cmd, dir, "No server is running on "+dir+". This is what its disk holds; the phones may have more.", f)
	case err != nil:
		return err
	}
	return f(cmd.Context(), client)
}

// readFolder gives a caveat, and runs a command on what a folder holds.
func readFolder(cmd *cobra.Command, dir, caveat string, f func(context.Context, *control.Client) error) error {
	outliveReaders() // so that its temporary files are deleted
	stopped, err := serverhost.ReadStopped(dir, keySource(cmd, dir), cases.Care())
	if err != nil {
		return fmt.Errorf("no server is running, and the folder cannot be read: %w", err)
	}
	defer stopped.Close()
	tell(cmd, "%s", caveat)
	endpoint, err := control.Listen(dir, stopped, cases.NewIndex(stopped, stopped.Summaries, slog.New(slog.DiscardHandler)))
	if err != nil {
		return err
	}
	defer endpoint.Close()
	return f(cmd.Context(), endpoint.Client())
}
