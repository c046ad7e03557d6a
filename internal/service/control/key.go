package control

import (
	"context"

	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/model/unlock"
	"lifeboat/internal/storage/folder"
	"lifeboat/internal/storage/kit"
)

const (
	keyCommand    command[struct{}, unlock.Key] = "/key"
	unlockCommand command[unlock.Key, struct{}] = "/unlock"
)

// Key asks a running server for the key to its folder, for a command that reads the files itself.
func (c *Client) Key(ctx context.Context) (unlock.Key, error) {
	return keyCommand.call(ctx, c, struct{}{})
}

func (h handlers) key(ctx context.Context, _ struct{}) (unlock.Key, error) {
	id, err := identityOf(ctx, h.dir, h.backend)
	if err != nil {
		return nil, err
	}
	return id.UnlockKey(), nil
}

// Unlock gives a server that is waiting for its key the one that the kit has made.
func (c *Client) Unlock(ctx context.Context, key unlock.Key) error {
	_, err := unlockCommand.call(ctx, c, key)
	return err
}

func (h handlers) unlock(_ context.Context, key unlock.Key) (struct{}, error) {
	host, running := h.backend.(*serverhost.Host)
	if !running {
		return struct{}{}, ErrNotRunning
	}
	return struct{}{}, host.Unlock(key, "the kit")
}

// identityOf is a server's identity, with its secrets.
func identityOf(ctx context.Context, dir string, backend Backend) (*kit.Identity, error) {
	host, running := backend.(*serverhost.Host)
	if !running {
		return folder.UnlockIdentity(dir, nil)
	}
	if err := host.AwaitKey(ctx); err != nil {
		return nil, err
	}
	return host.Folder().Identity, nil
}
