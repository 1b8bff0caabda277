"""A refused request names the command, the key and what the key lacks."""

import pytest
from botocore.exceptions import ClientError

from harness.gateway import create_credentials
from harness.processes import ExitCode

ADMIN_COMMANDS = {
    "status": [], "top": [], "log": [], "pool create": ["videos"], "pool list": [],
    "key create": ["other", "--read=*"], "key revoke": ["admin"], "scrub start": [],
    "node list": [], "monitor list": [], "map show": [], "cluster finalize": [],
    "maintenance": ["on"], "node drain": [0],
}


def test_command_names_the_missing_role_or_right(cluster, tmp_path):
    config_path = tmp_path / "viewer.toml"
    cluster.run_cli("key", "create", "viewer", "--read=default", "--output", config_path)

    def get_denial(command, arguments):
        return cluster.run_cli(*command.split(), *arguments, config_path=config_path,
                               expected_exit_code=ExitCode.DENIED).stderr.decode()

    for command, arguments in ADMIN_COMMANDS.items():
        assert get_denial(command, arguments) == (
            f'error: reckon {command}: key "viewer" has role client, but needs role admin\n')
    denial = get_denial("put", ["default/clip", "-"])
    assert denial.startswith("error: reckon put: ") and 'may not write pool "default"' in denial


def test_gateway_names_the_missing_right(cluster, gateway):
    s3 = gateway.create_client(create_credentials(cluster, "viewer", "--read=default"))
    with pytest.raises(ClientError, match='key "viewer" needs the right to write "default/clip"'):
        s3.put_object(Bucket="default", Key="clip", Body=b"")
