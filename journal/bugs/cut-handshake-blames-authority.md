# A handshake that was cut was blamed on `--authority`

Status: fixed

- **Found by** an independent test of the operator's tools.
- **How it showed.** `backup` said "cannot trust ... (is --authority right?)" when the connection had merely closed.
- **Cause.** Every failed handshake had that message.
- **Fix.** Only a certificate that is refused has it, in every command.
- **Test.** `GatewayClientTest`. `RealMachinesTest` has the refused certificate.
