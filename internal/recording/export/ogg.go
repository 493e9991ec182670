package export

import (
	"encoding/binary"
	"slices"
)

// The fields of an Ogg page (RFC 3533).
const (
	flagFirstPage   = 0x02
	flagLastPage    = 0x04
	maxSegmentSize  = 255
	checksumOffset  = 22
	oggPolynomial   = 0x04c11db7
	streamSerial    = 1
	packetsPerPage  = 50 // One second. A packet has at most two of a page's 255 segments.
	checksumHighBit = 1 << 31
)

// oggChecksumTable is for a CRC-32 that shifts left, which hash/crc32 does not compute.
var oggChecksumTable = func() (table [256]uint32) {
	for index := range table {
		remainder := uint32(index) << 24
		for range 8 {
			isDivisible := remainder&checksumHighBit != 0
			if remainder <<= 1; isDivisible {
				remainder ^= oggPolynomial
			}
		}
		table[index] = remainder
	}
	return table
}()

// oggStream is one logical bitstream in memory.
type oggStream struct {
	data      []byte
	pageCount uint32
}

// appendPage appends a page on which each of packets starts and ends. They need at most 255 segments.
func (s *oggStream) appendPage(flags byte, granulePosition uint64, packets ...[]byte) {
	var segmentSizes []byte
	for _, packet := range packets {
		segmentSizes = append(segmentSizes, slices.Repeat([]byte{maxSegmentSize}, len(packet)/maxSegmentSize)...)
		segmentSizes = append(segmentSizes, byte(len(packet)%maxSegmentSize))
	}
	page := binary.LittleEndian.AppendUint64([]byte{'O', 'g', 'g', 'S', 0, flags}, granulePosition)
	for _, field := range []uint32{streamSerial, s.pageCount, 0} {
		page = binary.LittleEndian.AppendUint32(page, field)
	}
	page = slices.Concat(page, []byte{byte(len(segmentSizes))}, segmentSizes, slices.Concat(packets...))
	var checksum uint32
	for _, value := range page {
		checksum = checksum<<8 ^ oggChecksumTable[byte(checksum>>24)^value]
	}
	binary.LittleEndian.PutUint32(page[checksumOffset:], checksum)
	s.data, s.pageCount = append(s.data, page...), s.pageCount+1
}
