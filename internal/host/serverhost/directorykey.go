package serverhost

import (
	"lifeboat/internal/core/server"
	"lifeboat/internal/storage/kit"
)

// setDirectoryKeys lets a server open the snapshots and counts of its own kit's time, and of every earlier kit's.
func setDirectoryKeys(cfg *server.Config, id *kit.Identity) {
	cfg.DirectoryKey, cfg.EarlierDirectoryKeys = id.DirectoryKey(), nil
	for _, earlier := range id.Earlier() {
		cfg.EarlierDirectoryKeys = append(cfg.EarlierDirectoryKeys, earlier.DirectoryKey())
	}
}
