package control

import (
	"context"

	"lifeboat/internal/format/roster"
	"lifeboat/internal/host/serverhost"
	"lifeboat/internal/storage/kit"
)

// SetWiFi notes the name and password of the site's Wi-Fi.
func (c *Client) SetWiFi(ctx context.Context, network kit.Network) error {
	if err := network.CheckWiFi(); err != nil {
		return err
	}
	_, err := setCommand.call(ctx, c, roster.Setting{Name: roster.SettingWiFi, Value: serverhost.WiFiSetting(network)})
	return err
}
