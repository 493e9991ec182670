package roster

import (
	"bytes"
	"cmp"
	_ "embed" // For the page of cards.
	"fmt"
	"html/template"
	"slices"
	"strings"

	qr "github.com/piglig/go-qr"

	"ringtalk/internal/cluster/directory"
	"ringtalk/internal/server/admin"
)

// quietZoneWidth is the blank border that a QR code needs, in modules.
const quietZoneWidth = 4

//go:embed cards.html
var cardsSource string

var cardsTemplate = template.Must(template.New("cards").Parse(cardsSource))

type card struct {
	directory.HandsetInfo
	Title, Code, Link string
	// QRCode is an SVG element.
	QRCode template.HTML
}

// RenderCards returns a printable HTML page with a sign-in card for each handset whose code in codes is
// still usable, sorted by title, and the number of cards.
func RenderCards(
	handsets []admin.Handset, codes map[string]Code, baseURL string,
) (page []byte, cardCount int, err error) {
	var cards []card
	for _, handset := range handsets {
		code := codes[handset.Name]
		if !code.IsUsable(handset.HandsetInfo) || handset.State == directory.StateExpired {
			continue
		}
		link := directory.FormatSignInLink(baseURL, code.Text)
		image, err := renderQRCode(link)
		if err != nil {
			return nil, 0, fmt.Errorf("QR code of handset %q: %w", handset.Name, err)
		}
		cards = append(cards, card{
			handset.HandsetInfo, cmp.Or(handset.DisplayName, handset.Name), code.Text, link, image,
		})
	}
	slices.SortStableFunc(cards, func(a, b card) int {
		return strings.Compare(strings.ToLower(a.Title), strings.ToLower(b.Title))
	})
	var output bytes.Buffer
	err = cardsTemplate.Execute(&output, map[string]any{"Cards": cards, "BaseURL": baseURL})
	return output.Bytes(), len(cards), err
}

func renderQRCode(text string) (template.HTML, error) {
	code, err := qr.EncodeText(text, qr.Medium)
	if err != nil {
		return "", err
	}
	// The image has only coordinates and colors, none of text.
	image, err := code.ToSVGBytes(qr.NewQrCodeImgConfig(1, quietZoneWidth, qr.WithOptimalSVG()))
	return template.HTML(image), err
}
