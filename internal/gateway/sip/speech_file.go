package sip

import "ringtalk/internal/gateway/speechfile"

type savedBurst = speechfile.SavedBurst

var decodeSpeech, encodeSpeech, restoreBurst = speechfile.DecodeSpeech, speechfile.EncodeSpeech, speechfile.RestoreBurst
