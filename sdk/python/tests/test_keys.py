"""A call with a key must reach that key's shard."""

import unittest

import httpx

import keelwright
import keelwright.httpx


class Keys(unittest.TestCase):
    def test_a_call_with_a_key_is_refused_outside_a_transaction(self) -> None:
        first_shard = httpx.MockTransport(lambda _: httpx.Response(200))
        with keelwright.outside(), httpx.Client(transport=keelwright.httpx.Transport("billing", first_shard)) as client:
            self.assertEqual(client.get("http://billing.test/").status_code, 200)  # a control
            with self.assertRaisesRegex(keelwright.UsageError, "finds the shard"):
                client.get("http://billing.test/", extensions={"keelwright_by": "acme"})
