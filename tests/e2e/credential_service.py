"""One mock, on loopback, of STS, the container agent and the instance metadata service."""

import contextlib
import datetime
import http.server
import json
import threading
import urllib.parse

ROLE_ARN = "arn:aws:iam::123456789012:role/deed"
ROLES_PATH = "/latest/meta-data/iam/security-credentials/"


def create_credentials(generation, token_field="Token", lifetime_s=None):
    """Returns keys of the emulator, whose fault filters know them as the client `generation`."""
    fields = {
        "AccessKeyId": f"deed-access-key.{generation}",
        "SecretAccessKey": "deed-secret-key",
        token_field: f"session-{generation}",
    }
    if lifetime_s is not None:
        expiry = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=lifetime_s)
        fields["Expiration"] = expiry.isoformat().replace("+00:00", "Z")
    return fields


class Handler(http.server.BaseHTTPRequestHandler):
    def do_PUT(self):
        has_ttl = 1 <= int(self.headers["X-aws-ec2-metadata-token-ttl-seconds"]) <= 21600
        self.respond(self.path == "/latest/api/token" and has_ttl, "instance-token")

    def do_GET(self):
        service = self.server
        document = json.dumps(create_credentials(service.generation, "Token", service.lifetime_s))
        if self.path == "/container?id=1":
            self.respond(self.headers["Authorization"] == service.expected_token, document)
        else:
            body = {ROLES_PATH: "role\n", ROLES_PATH + "role": document}[self.path]
            self.respond(self.headers["X-aws-ec2-metadata-token"] == "instance-token", body)

    def do_POST(self):
        service = self.server
        body = self.rfile.read(int(self.headers["Content-Length"])).decode()
        expected_form = {
            "Action": "AssumeRoleWithWebIdentity",
            "Version": "2011-06-15",
            "RoleArn": ROLE_ARN,
            "RoleSessionName": "deedstore",
            "WebIdentityToken": service.expected_token,
        }
        fields = create_credentials(service.generation, "SessionToken", service.lifetime_s)
        document = "".join(f"<{name}>{value}</{name}>" for name, value in fields.items())
        for name in [
            "Credentials",
            "AssumeRoleWithWebIdentityResult",
            "AssumeRoleWithWebIdentityResponse",
        ]:
            document = f"<{name}>\n  {document}\n</{name}>"
        self.respond(dict(urllib.parse.parse_qsl(body)) == expected_form, document)

    def respond(self, is_authorized, body):
        self.server.request_count += 1
        self.server.may_respond.wait()
        if not is_authorized:
            body = "<ErrorResponse><Error><Code>InvalidIdentityToken</Code></Error></ErrorResponse>"
        with contextlib.suppress(OSError):
            self.send_response(self.server.status if is_authorized else 400)
            self.send_header("Content-Length", str(len(body)))
            self.end_headers()
            self.wfile.write(body.encode())

    def log_message(self, *arguments):
        pass


class CredentialService(http.server.ThreadingHTTPServer):
    def __init__(self):
        super().__init__(("127.0.0.1", 0), Handler)
        self.url = f"http://127.0.0.1:{self.server_port}"
        self.generation = "first"
        self.lifetime_s = 3
        self.expected_token = "token+1="
        self.status = 200
        self.request_count = 0
        self.may_respond = threading.Event()
        self.may_respond.set()
