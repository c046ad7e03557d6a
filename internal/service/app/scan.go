package app

import (
	"errors"
	"image"

	"github.com/makiuchi-d/gozxing"
	several "github.com/makiuchi-d/gozxing/multi/qrcode"
	"github.com/makiuchi-d/gozxing/qrcode"
)

// A Picture is one frame from the camera: rows of grey pixels.
type Picture struct {
	Width  int    `json:"width"`
	Pixels []byte `json:"pixels"`
}

// scan gives the text of the QR code in a picture, or nothing.
func scan(p Picture) (string, error) {
	if p.Width <= 0 || len(p.Pixels) < p.Width {
		return "", errors.New("the picture is empty")
	}
	bitmap, err := gozxing.NewBinaryBitmapFromImage(&image.Gray{Pix: p.Pixels, Stride: p.Width, Rect: image.Rect(0, 0, p.Width, len(p.Pixels)/p.Width)})
	if err != nil {
		return "", err
	}
	if code, err := qrcode.NewQRCodeReader().Decode(bitmap, nil); err == nil {
		return code.GetText(), nil
	}
	// Some codes have a false corner mark in their data. This reader tries every three marks, but allows less of a slant.
	if codes, _ := several.NewQRCodeMultiReader().DecodeMultipleWithoutHint(bitmap); len(codes) > 0 {
		return codes[0].GetText(), nil
	}
	return "", nil
}
