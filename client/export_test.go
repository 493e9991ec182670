package client

// ResolveUDPAddress lets a test replace the name service.
var ResolveUDPAddress = &resolveUDPAddress
