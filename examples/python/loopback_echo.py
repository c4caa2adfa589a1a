"""A robot with two paths and an echoing gateway in one asyncio program. One path fails midway."""

import asyncio
import contextlib
import tempfile
from pathlib import Path

import mpdgram


def open_endpoints(state_directory: Path) -> tuple[mpdgram.Robot, mpdgram.Gateway]:
    robot_key = mpdgram.PrivateKey.generate()
    gateway_key = mpdgram.PrivateKey.generate()
    gateway_config = mpdgram.GatewayConfig(
        private_key=gateway_key,
        state_directory=state_directory / "gateway",
        listen="127.0.0.1:0",
        robots=[mpdgram.Peer("robot-1", robot_key.derive_public_key())],
    )
    gateway = mpdgram.open_gateway(gateway_config)
    address = mpdgram.GatewayAddress(gateway_key.derive_public_key(), gateway.get_listen_address())
    robot_config = mpdgram.RobotConfig(
        private_key=robot_key,
        state_directory=state_directory / "robot",
        gateways=[address],
        paths=[mpdgram.PathConfig("lte-a"), mpdgram.PathConfig("lte-b")],
    )
    return mpdgram.open_robot(robot_config), gateway


async def echo_datagrams(gateway: mpdgram.Gateway) -> None:
    async with mpdgram.AsyncDriver(gateway) as driver:
        async for datagram in driver:
            with contextlib.suppress(mpdgram.RefusedError):
                gateway.send(datagram.peer, datagram.payload)


async def send_messages(robot: mpdgram.Robot) -> None:
    async with mpdgram.AsyncDriver(robot) as driver:
        await driver.wait_until_connected()
        for index in range(10):
            if index == 5:
                robot.set_path_available("lte-a", False)
            try:
                robot.send(f"message {index}".encode(), lifetime=0.150)
                reply = await asyncio.wait_for(driver.receive(), timeout=0.300)
                print(f"{reply.payload.decode()}: echoed, {reply.age_bound * 1000:.2f} ms old")
            except (mpdgram.RefusedError, asyncio.TimeoutError) as error:
                print(f"message {index}: {error!r}")
            await asyncio.sleep(0.1)


async def main() -> None:
    with tempfile.TemporaryDirectory() as state_directory:
        robot, gateway = open_endpoints(Path(state_directory))
        echo_task = asyncio.create_task(echo_datagrams(gateway))
        await send_messages(robot)
        gateway.start_shutdown()
        await echo_task


if __name__ == "__main__":
    asyncio.run(main())
