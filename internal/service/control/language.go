package control

import (
	"context"

	"lifeboat/internal/core/server"
	"lifeboat/internal/format/wording"
	"lifeboat/web/languages"
)

const (
	languageCommand    command[string, wording.Messages] = "/language"
	setLanguageCommand command[Translation, struct{}]    = "/set-language"
)

// A Translation is all of a site's own messages in one language. They have been checked.
type Translation struct {
	Tag      string
	Messages wording.Messages
}

// Apply has it replace those that the site has.
func (t Translation) Apply(s *server.Server) error {
	settings, err := Wording(s).Replace(t.Tag, t.Messages)
	if err != nil {
		return err
	}
	for _, setting := range settings {
		if err := s.Set(setting.Name, setting.Value); err != nil {
			return err
		}
	}
	return nil
}

// OwnMessages gives the site's own messages in one language.
func OwnMessages(s *server.Server, tag string) wording.Messages {
	return Wording(s).Languages()[tag]
}

// Wording gives all of the site's own translations.
func Wording(s *server.Server) wording.Settings { return s.Roster().SettingsUnder(wording.Prefix) }

// Language gives a file of every message, as the site's phones word it in one language.
func (c *Client) Language(ctx context.Context, tag string) ([]byte, error) {
	if err := languages.CheckTag(tag); err != nil {
		return nil, err
	}
	own, err := languageCommand.call(ctx, c, tag)
	return languages.SiteFile(tag, own), err
}

// SetLanguage corrects or adds a language, from such a file.
func (c *Client) SetLanguage(ctx context.Context, tag string, file []byte) error {
	own, err := languages.ReadSiteFile(tag, file)
	if err != nil {
		return err
	}
	_, err = setLanguageCommand.call(ctx, c, Translation{tag, own})
	return err
}

func (h handlers) language(ctx context.Context, tag string) (wording.Messages, error) {
	return query(ctx, h.backend, func(s *server.Server) wording.Messages { return OwnMessages(s, tag) })
}

func (h handlers) setLanguage(ctx context.Context, t Translation) (struct{}, error) {
	return change(ctx, h.backend, t.Apply)
}
