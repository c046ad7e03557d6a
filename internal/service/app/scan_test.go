package app

import (
	"bytes"
	"image"
	"image/draw"
	"image/jpeg"
	"os"
	"testing"
)

func scanFile(name string) string {
	photo := must(jpeg.Decode(bytes.NewReader(must(os.ReadFile("testdata/" + name)))))
	grey := image.NewGray(photo.Bounds())
	draw.Draw(grey, grey.Rect, photo, image.Point{}, draw.Src)
	return must(scan(Picture{Width: grey.Stride, Pixels: grey.Pix}))
}

// The picture is as the browser tests' camera sees it: tilted, blurred and dull.
func TestACodeWithAFalseCornerMarkIsRead(t *testing.T) {
	if text := scanFile("port-37521.jpg"); text != "https://127.0.0.1:37521" {
		t.Errorf("it reads %q", text)
	}
}
