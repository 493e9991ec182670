// Package export turns recordings into files that other programs open: Ogg Opus, raw frames, CSV
// tables and checksums.
package export

import (
	"encoding/binary"
	"fmt"
	"slices"
	"strings"
	"time"
	"unicode"

	"github.com/pion/opus"

	"ringtalk/internal/recording/query"
)

// The fields of Ogg Opus (RFC 7845).
const (
	opusSampleRate  = 48000
	samplesPerFrame = 960
	// preSkip is the delay of the reference encoder, in samples.
	preSkip = 312
	// lostPacket is a 20 ms packet without data, which a decoder conceals as a loss.
	lostPacket = "\xf8"
)

const (
	// probedFrameCount frames, spread over a recording, decide whether it is Opus.
	probedFrameCount = 12
	// maxNamePartLength keeps a file name below 255 bytes.
	maxNamePartLength = 24
)

// File is the audio of one recording.
type File struct {
	// Name has only letters, digits, hyphens, underscores and one dot.
	Name        string
	ContentType string
	Data        []byte
	IsOpus      bool
}

// Encode returns Ogg Opus if the frames are Opus packets of 20 ms, and otherwise their concatenation.
func Encode(source query.Recording) File {
	name := formatBaseName(source.Entry)
	if !isOpus(source.Frames) {
		return File{Name: name + ".raw", ContentType: "application/octet-stream", Data: slices.Concat(source.Frames...)}
	}
	return File{Name: name + ".opus", ContentType: "audio/ogg", Data: encodeOggOpus(source), IsOpus: true}
}

func formatBaseName(entry query.Entry) string {
	return fmt.Sprintf("%s_%s_%d_%s",
		entry.StartedAt.UTC().Format("20060102T150405Z"),
		sanitizeName(entry.Group), entry.Token, sanitizeName(entry.Talker))
}

func sanitizeName(name string) string {
	kept := []rune(strings.Map(func(character rune) rune {
		if unicode.In(character, unicode.Letter, unicode.Digit) {
			return character
		}
		return '-'
	}, name))
	return string(kept[:min(len(kept), maxNamePartLength)])
}

func isOpus(frames [][]byte) bool {
	present := slices.DeleteFunc(slices.Clone(frames), func(payload []byte) bool { return len(payload) == 0 })
	decoder, err := opus.NewDecoderWithOutput(opusSampleRate, 1)
	if err != nil || len(present) == 0 {
		return false
	}
	// The buffer holds two frames, so a longer packet fails or yields more than one frame's samples.
	samples := make([]int16, 2*samplesPerFrame)
	for index := 0; index < len(present); index += max(len(present)/probedFrameCount, 1) {
		sampleCount, err := decoder.DecodeToInt16(present[index], samples)
		if err != nil || sampleCount != samplesPerFrame {
			return false
		}
	}
	return true
}

func encodeOggOpus(source query.Recording) []byte {
	head := binary.LittleEndian.AppendUint16([]byte("OpusHead\x01\x01"), preSkip)  // Version 1, one channel.
	head = append(binary.LittleEndian.AppendUint32(head, opusSampleRate), 0, 0, 0) // No gain, mapping family 0.
	comments := []string{
		"ALBUM=" + source.Group, "ARTIST=" + source.Talker, fmt.Sprint("TITLE=Recording ", source.Token),
		"DATE=" + source.StartedAt.UTC().Format(time.RFC3339),
	}
	if source.TalkerDisplayName != "" {
		comments = append(comments, "PERFORMER="+source.TalkerDisplayName)
	}
	tags := binary.LittleEndian.AppendUint32(appendString([]byte("OpusTags"), "Ringtalk"), uint32(len(comments)))
	for _, comment := range comments {
		tags = appendString(tags, comment)
	}
	var stream oggStream
	stream.appendPage(flagFirstPage, 0, head)
	stream.appendPage(0, 0, tags)
	frameCount := 0
	for frames := range slices.Chunk(source.Frames, packetsPerPage) {
		packets, flags := slices.Clone(frames), byte(0)
		for index, payload := range packets {
			if len(payload) == 0 {
				packets[index] = []byte(lostPacket)
			}
		}
		if frameCount += len(frames); frameCount == len(source.Frames) {
			flags = flagLastPage
		}
		stream.appendPage(flags, uint64(frameCount)*samplesPerFrame, packets...)
	}
	return stream.data
}

func appendString(data []byte, text string) []byte {
	return append(binary.LittleEndian.AppendUint32(data, uint32(len(text))), text...)
}
